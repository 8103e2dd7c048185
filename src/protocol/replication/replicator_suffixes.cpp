// The part of Replicator that encodes and restores the suffixes of early releases.
#include "common/check.h"
#include "common/serialization.h"
#include "protocol/replication/replicator.h"

namespace tidemark {

std::optional<LogSuffix> Replicator::encode_suffix(ShardId shard, size_t max_size) const {
  const ShardReplica& replica = replicas_.get_replica(shard);
  LogSuffix suffix{.shard = shard,
                   .origin = node_.self,
                   .epoch = node_.configuration->epoch,
                   .barrier_count = node_.barrier_count,
                   .first_index = logs_.at(shard).stable_index + 1,
                   .last_index = replica.get_log_index()};
  std::vector<LogEntry> entries;
  size_t payload_size = 0;
  for (uint64_t index = suffix.first_index; index <= suffix.last_index; ++index) {
    const LogEntry& entry = replica.get_entry(index);
    // Nested suffixes would double the size with each handover.
    entries.push_back(std::holds_alternative<WitnessEntry>(entry) ? WitnessEntry{} : entry);
    // A rank has only one unacknowledged commit.
    if (auto* commit = std::get_if<CommitEntry>(&entries.back()))
      commit->unsent_pages = replica.get_added_unsent_pages();
    payload_size += get_payload_size(entries.back());
    if (payload_size > max_size) return std::nullopt;
  }
  suffix.entries = encode_value(entries);
  if (entries.empty() || suffix.entries.size() > max_size) return std::nullopt;
  return suffix;
}

std::vector<ShardId> Replicator::restore_suffixes(const std::vector<LogSuffix>& suffixes) {
  std::vector<ShardId> shards;
  for (const LogSuffix& suffix : suffixes) {
    if (!node_.is_primary(suffix.shard)) continue;
    ShardReplica& replica = replicas_.get_replica(suffix.shard);
    if (replica.get_log_index() >= suffix.last_index) continue;
    // Every in-sync replica had acknowledged the entries before the suffix.
    TIDEMARK_CHECK(replica.get_log_index() + 1 >= suffix.first_index);
    auto entries = decode_value<std::vector<LogEntry>>(suffix.entries);
    TIDEMARK_CHECK(entries.has_value());
    // This log may outlive the nodes that store the suffixes on which it depends, if they fail
    // before those are restored too. Its first WitnessEntry therefore gets all of them.
    std::vector<LogSuffix> dependencies = suffixes;
    PrimaryLog& log = logs_.at(suffix.shard);
    while (replica.get_log_index() < suffix.last_index) {
      LogEntry& entry = entries->at(replica.get_log_index() + 1 - suffix.first_index);
      if (auto* witness = std::get_if<WitnessEntry>(&entry))
        witness->suffixes = std::exchange(dependencies, {});
      log.unacknowledged_size += get_payload_size(entry);
      // append_entry() would insert entries, and these have their indices.
      execute_received_entry(replica, std::move(entry));
    }
    if (log.backups.empty()) advance_stable_index(suffix.shard);
    ++node_.statistics.restored_suffix_count;
    shards.push_back(suffix.shard);
  }
  return shards;
}

void Replicator::execute_received_entry(ShardReplica& replica, LogEntry entry) {
  if (const auto* witness = std::get_if<WitnessEntry>(&entry)) {
    for (const LogSuffix& suffix : witness->suffixes) {
      if (suffix.barrier_count >= node_.barrier_count) get_suffix_store().add_suffix(suffix);
    }
  }
  replica.execute_received_entry(std::move(entry));
}

}  // namespace tidemark
