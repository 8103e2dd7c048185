#include "protocol/restart/checkpoints.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

// In multiples of max_input_log_bytes: the size of a log at which commits wait for the pending
// checkpoint. The worker bounds the log of a single interval.
constexpr uint64_t kBlockingLogFactor = 2;

}  // namespace

void Checkpoints::resume_transfers() {
  if (node_.replay_host == nullptr) return;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    report_storage_error(shard);
    if (node_.is_primary(shard) && get_state(shard).pending) transfers_.send_pending(shard);
  }
}

void Checkpoints::add_inputs(Rank rank, InputEntry entry) {
  const ShardId shard = to_shard(rank);
  if (!get_state(shard).get_newest()) return;
  const size_t input_size = entry.bytes.size();
  unacknowledged_input_sizes_[rank] += input_size;
  log_.append_entry(shard, std::move(entry));
  // The result of an output is not followed by a request that waits for the backups.
  log_.await_replication(
      {shard}, [this, rank, input_size] { unacknowledged_input_sizes_.at(rank) -= input_size; });
}

bool Checkpoints::has_input_backlog(Rank rank) const {
  const auto size = unacknowledged_input_sizes_.find(rank);
  // A hold expires only while it delays a request, so the node must read one.
  return node_.replay_host->has_input_backlog() || (is_held(rank) && is_delayed_by_hold(rank)) ||
         (size != unacknowledged_input_sizes_.end() &&
          size->second > node_.options.max_unacknowledged_input_bytes);
}

void Checkpoints::add_checkpoint(Rank rank, const CheckpointRequest& request) {
  if (is_transferring(rank) && !request.is_part_of_commit) return;
  const ShardId shard = to_shard(rank);
  log_.append_entry(
      shard, CheckpointEntry{request.size_bytes, request.streams, request.is_part_of_commit});
  node_.replay_host->adopt_checkpoint(shard, get_state(shard).pending->id);
  transfers_.send_pending(shard);
  if (!holds_.contains(rank)) return;
  holds_[rank] = get_state(shard).pending->id;
  node_.defer_continuation([this, rank] { on_change_(rank); });
}

void Checkpoints::select_interval_checkpoint(Rank rank, Continuation on_selected) {
  await_stored_pages(rank, [this, shard = to_shard(rank), on_selected] {
    if (get_state(shard).has_pending_commit_checkpoint()) {
      // The checkpoint has no pages from which a replay could rebuild the unsent ones.
      log_.resend_all_pages(shard);
      log_.append_entry(shard, SelectCheckpointEntry{});
      transfers_.advance_transfers();
    }
    log_.await_replication({shard}, on_selected);
  });
}

void Checkpoints::release_hold(Rank rank) {
  if (has_hold(rank)) node_.defer_continuation([this, rank] { on_change_(rank); });
  holds_.erase(rank);
  delayed_ranks_.erase(rank);
}

void Checkpoints::record_delayed_request(Rank rank) {
  if (delayed_ranks_.insert(rank).second)
    node_.defer_continuation([this, rank] { on_change_(rank); });
}

void Checkpoints::append_unprotect_entry(ShardId shard, const std::string& reason) {
  const bool has_failed = failed_shards_.erase(shard) != 0;
  log_.append_entry(shard, UnprotectEntry{reason});
  if (!get_state(shard).transfer_base) return;
  const std::vector<Replica>& replicas = node_.configuration->get_placement(shard).replicas;
  if (!has_failed && std::ranges::all_of(replicas, &Replica::is_in_sync))
    return transfers_.record_base(shard);
  // A second entry frees the base.
  log_.append_entry(shard, UnprotectEntry{reason});
}

void Checkpoints::remove_protection(Rank rank, const std::string& reason, Continuation on_removed) {
  removals_.insert(rank);
  node_.host.report_unprotected_rank(rank, reason);
  await_stored_pages(rank, [this, rank, reason, on_removed] {
    removals_.erase(removals_.find(rank));
    append_unprotect_entry(to_shard(rank), reason);
    node_.defer_continuation([this, rank] { on_change_(rank); });
    log_.await_replication({to_shard(rank)}, on_removed);
    transfers_.advance_transfers();
  });
}

void Checkpoints::await_stored_pages(Rank rank, Continuation continuation) {
  log_.await_copied_writes(to_shard(rank), [this, rank, continuation] {
    std::vector<PageSet> exclusive = log_.get_exclusive_pages().list_pages(rank);
    if (exclusive.empty()) return continuation();
    log_.get_exclusive_pages().await_pages(std::move(exclusive), [this, rank, continuation] {
      await_stored_pages(rank, continuation);
    });
  });
}

void Checkpoints::handle_exit(Rank rank) {
  transfers_.advance_transfers();
  node_.defer_continuation([this, rank] { on_change_(rank); });
}

void Checkpoints::report_storage_error(ShardId shard) {
  std::string reason = node_.replay_host->get_storage_error(shard);
  if (reason.empty()) return;
  node_.send_message(node_.get_primary(shard), StorageFailed{shard, std::move(reason)});
}

void Checkpoints::handle_message(NodeId source, const StorageFailed& failure) {
  const RestartState& state = get_state(failure.shard);
  if (!state.get_newest() && !state.transfer_base) return;
  failed_shards_.insert(failure.shard);
  if (is_protection_pinned(to_rank(failure.shard))) return;
  remove_protection(to_rank(failure.shard),
                    fmt::format("node {} cannot store its checkpoint and input log: {}",
                                to_index(source), failure.reason));
}

bool Checkpoints::needs_checkpoint(Rank rank) const {
  const RestartState& state = get_state(to_shard(rank));
  if (!state.takes_checkpoints || is_transferring(rank)) return false;
  // The host decides when an unprotected rank tries again.
  if (!state.selected) return state.unprotected_reason.empty();
  return state.get_log_size(*state.selected) >= node_.options.max_input_log_bytes;
}

bool Checkpoints::must_await_selection(Rank rank) const {
  const RestartState& state = get_state(to_shard(rank));
  if (!state.pending) return false;
  if (state.pending->is_part_of_commit) return !transfers_.is_pending_stored(to_shard(rank));
  if (!state.selected && !state.has_effects) return true;
  return state.get_log_size(state.selected ? *state.selected : *state.pending) >
         kBlockingLogFactor * node_.options.max_input_log_bytes;
}

}  // namespace tidemark
