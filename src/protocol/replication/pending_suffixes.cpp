#include "protocol/replication/pending_suffixes.h"

namespace tidemark {

bool PendingSuffixes::publish_suffix(ShardId shard) {
  // The barrier count of a suffix is that before the rank's arrival. The logs of a transitional
  // epoch have copies for joining replicas.
  if (!can_show_pending_writes() || node_.configuration->is_transitional() ||
      node_.configuration->get_backups(shard).empty() ||
      log_.get_replicas().get_record(to_rank(shard)).barrier_count > node_.barrier_count) {
    return false;
  }
  const std::optional<LogSuffix> suffix = log_.encode_suffix(shard, node_.options.max_suffix_size);
  if (!suffix || !has_capacity(*suffix)) {
    ++node_.statistics.refused_suffix_count;
    return false;
  }
  ++node_.statistics.early_release_count;
  node_.statistics.published_suffix_bytes += suffix->entries.size();
  add_suffixes({*suffix});
  return true;
}

// A release that waits for its backups ends all pending suffixes, so this limit at their origins
// also bounds those that a chain of grants accumulates (I6).
bool PendingSuffixes::has_capacity(const LogSuffix& added) const {
  size_t count = 1;
  size_t size = added.entries.size();
  for (const auto& [shard, pending] : suffixes_) {
    if (shard == added.shard) continue;
    ++count;
    size += pending.suffix.entries.size();
  }
  return size <= node_.options.max_pending_suffix_size ||
         count <= node_.options.max_large_suffix_count;
}

std::vector<LogSuffix> PendingSuffixes::list_suffixes() const {
  std::vector<LogSuffix> suffixes;
  suffixes.reserve(suffixes_.size());
  for (const auto& [shard, pending] : suffixes_) suffixes.push_back(pending.suffix);
  return suffixes;
}

void PendingSuffixes::accept_suffixes(std::vector<LogSuffix> suffixes, Continuation on_accepted) {
  for (const LogSuffix& suffix : suffixes)
    node_.statistics.received_suffix_bytes += suffix.entries.size();
  std::erase_if(suffixes, [this](const LogSuffix& suffix) {
    return suffix.origin == node_.self || suffix.barrier_count < node_.barrier_count;
  });
  if (suffixes.empty()) return on_accepted();
  add_suffixes(suffixes);
  if (can_show_pending_writes()) return on_accepted();
  ++node_.statistics.delayed_grant_count;
  waiters_.emplace(last_serial_number_, std::move(on_accepted));
  log_.expedite_entries();
}

void PendingSuffixes::add_suffixes(const std::vector<LogSuffix>& suffixes) {
  const uint64_t serial_number = ++last_serial_number_;
  std::vector<LogSuffix> new_suffixes;
  for (const LogSuffix& suffix : suffixes) {
    PendingSuffix& pending = suffixes_[suffix.shard];
    if (pending.suffix.last_index >= suffix.last_index) continue;
    pending = {serial_number, suffix};
    store_.add_suffix(suffix);
    new_suffixes.push_back(suffix);
  }
  // Any local worker can read the writes, and the root logs the regions that its workers create.
  for (const ShardId shard : log_.get_replicas().get_primary_shards()) {
    WitnessEntry entry{new_suffixes};
    std::erase_if(entry.suffixes, [=](const LogSuffix& suffix) { return suffix.shard == shard; });
    if (!entry.suffixes.empty()) log_.append_entry(shard, std::move(entry));
    log_.observe_replication({shard}, [=, this] { handle_acknowledgement(serial_number); });
  }
}

void PendingSuffixes::handle_acknowledgement(uint64_t serial_number) {
  std::erase_if(suffixes_,
                [=](const auto& entry) { return entry.second.serial_number <= serial_number; });
  while (!waiters_.empty() && waiters_.begin()->first <= serial_number) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

void PendingSuffixes::apply_release(const BarrierRelease& /*release*/, BarrierGate& /*gate*/) {
  suffixes_.clear();
  store_.remove_before_barrier(node_.barrier_count);
}

}  // namespace tidemark
