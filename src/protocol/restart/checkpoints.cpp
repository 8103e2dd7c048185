#include "protocol/restart/checkpoints.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

// In multiples of max_input_log_bytes: the sizes of a log at which commits wait for the pending
// checkpoint, and at which a rank that has taken none loses its protection.
constexpr uint64_t kBlockingLogFactor = 2;
constexpr uint64_t kMaxLogFactor = 4;

}  // namespace

void Checkpoints::resume_transfers() {
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica.get_restart_state().takes_checkpoints) continue;
    report_storage_error(shard);
    if (node_.is_primary(shard) && get_state(shard).pending) start_transfer(shard);
  }
}

void Checkpoints::add_inputs(Rank rank, InputLogRequest request) {
  const ShardId shard = to_shard(rank);
  const RestartState& state = get_state(shard);
  if (!state.selected && !state.pending) return;
  log_.append_entry(shard, InputEntry{std::move(request.bytes), request.streams});
  // The result of an output is not followed by a request that waits for the backups.
  log_.await_replication({shard}, [] {});
  const uint64_t size = state.get_log_size(state.pending ? *state.pending : *state.selected);
  if (size > kMaxLogFactor * node_.options.max_input_log_bytes && !is_protection_pinned(rank)) {
    remove_protection(
        rank, fmt::format("its input log has reached {} MiB without a checkpoint", size >> 20));
  }
}

void Checkpoints::add_checkpoint(Rank rank, const CheckpointRequest& request) {
  if (is_transferring(rank)) return;
  const ShardId shard = to_shard(rank);
  CheckpointEntry entry{request.size_bytes, request.streams};
  for (const Replica& replica : node_.configuration->get_placement(shard).replicas) {
    entry.holders.insert(replica.node);
  }
  log_.append_entry(shard, std::move(entry));
  node_.replay_host->adopt_checkpoint(shard, get_state(shard).pending->id);
  start_transfer(shard);
}

void Checkpoints::remove_protection(Rank rank, const std::string& reason, Continuation on_removed) {
  removals_.insert(rank);
  node_.host.report_unprotected_rank(rank, reason);
  log_.await_copied_writes(to_shard(rank), [this, rank, reason, on_removed] {
    removals_.erase(removals_.find(rank));
    append_change(to_shard(rank), UnprotectEntry{reason});
    log_.await_replication({to_shard(rank)}, on_removed);
    advance_transfers();
  });
}

void Checkpoints::handle_exit(Rank rank) {
  advance_transfers();
  node_.defer_continuation([this, rank] { on_change_(rank); });
}

void Checkpoints::append_change(ShardId shard, LogEntry entry) {
  log_.append_entry(shard, std::move(entry));
  log_.await_replication({shard}, [] {});
  node_.defer_continuation([this, shard] { on_change_(to_rank(shard)); });
}

void Checkpoints::report_storage_error(ShardId shard) {
  std::string reason = node_.replay_host->get_storage_error(shard);
  if (reason.empty()) return;
  node_.send_message(node_.get_primary(shard), StorageFailed{shard, std::move(reason)});
}

void Checkpoints::handle_message(NodeId source, const StorageFailed& failure) {
  const RestartState& state = get_state(failure.shard);
  if ((!state.selected && !state.pending) || is_protection_pinned(to_rank(failure.shard))) return;
  remove_protection(to_rank(failure.shard),
                    fmt::format("node {} cannot store its checkpoint and input log: {}",
                                to_index(source), failure.reason));
}

bool Checkpoints::is_transferring(Rank rank) const {
  const RestartState& state = get_state(to_shard(rank));
  return state.pending &&
         state.pending->is_held_by_all(node_.configuration->get_placement(to_shard(rank)));
}

bool Checkpoints::needs_checkpoint(Rank rank) const {
  const RestartState& state = get_state(to_shard(rank));
  if (!state.takes_checkpoints || is_transferring(rank)) return false;
  // The host decides when an unprotected rank tries again.
  if (!state.selected) return state.unprotected_reason.empty() || state.pending;
  return !state.selected->is_held_by_all(node_.configuration->get_placement(to_shard(rank))) ||
         state.get_log_size(*state.selected) >= node_.options.max_input_log_bytes;
}

bool Checkpoints::must_await_selection(Rank rank) const {
  const RestartState& state = get_state(to_shard(rank));
  if (!state.pending) return false;
  if (!state.selected && !state.has_effects) return true;
  return state.get_log_size(state.selected ? *state.selected : *state.pending) >
         kBlockingLogFactor * node_.options.max_input_log_bytes;
}

bool Checkpoints::is_pending(ShardId shard, CheckpointId checkpoint) const {
  return get_state(shard).pending && get_state(shard).pending->id == checkpoint;
}

void Checkpoints::start_transfer(ShardId shard) {
  // The shard copies that the job waits for need the links.
  if (node_.configuration->is_degraded) return;
  // A backup opens the checkpoint when it executes the entry.
  log_.await_replication({shard}, [this, shard, checkpoint = get_state(shard).pending->id] {
    transfers_.push_back({shard, checkpoint});
    advance_transfers();
  });
}

void Checkpoints::advance_transfers() {
  std::erase_if(transfers_, [this](const Transfer& transfer) {
    if (!is_pending(transfer.shard, transfer.checkpoint)) return true;
    const Checkpoint& checkpoint = *get_state(transfer.shard).pending;
    const bool is_complete =
        checkpoint.holders.size() == 1 ||
        (transfer.next_offset >= checkpoint.size_bytes && transfer.missing_ack_counts.empty());
    if (is_complete) append_change(transfer.shard, SelectCheckpointEntry{});
    return is_complete;
  });
  size_t part_count = 0;
  for (const Transfer& transfer : transfers_) part_count += transfer.missing_ack_counts.size();
  for (Transfer& transfer : transfers_) {
    const RestartState& state = get_state(transfer.shard);
    const bool is_urgent =
        !state.selected ||
        !state.selected->is_held_by_all(node_.configuration->get_placement(transfer.shard));
    const size_t window = is_urgent ? node_.options.urgent_checkpoint_window_part_count
                                    : node_.options.checkpoint_window_part_count;
    for (; transfer.next_offset < state.pending->size_bytes && part_count < window; ++part_count) {
      send_next_part(transfer);
    }
  }
}

void Checkpoints::send_next_part(Transfer& transfer) {
  const Checkpoint& checkpoint = *get_state(transfer.shard).pending;
  const CheckpointPart header{transfer.shard, transfer.checkpoint, transfer.next_offset};
  const size_t size =
      std::min<uint64_t>(node_.options.checkpoint_part_size, checkpoint.size_bytes - header.offset);
  transfer.next_offset += size;
  transfer.missing_ack_counts[header.offset] = checkpoint.holders.size() - 1;
  node_.replay_host->read_checkpoint_part(
      header.shard, header.checkpoint, header.offset, size,
      [this, part = header, lifetime = std::weak_ptr(lifetime_)](Bytes bytes) mutable {
        if (lifetime.expired() || !is_pending(part.shard, part.checkpoint)) return;
        part.bytes = std::move(bytes);
        for (const NodeId node : get_state(part.shard).pending->holders) {
          if (node != node_.self) node_.send_message(node, part, SIZE_MAX);
        }
      });
}

void Checkpoints::handle_message(NodeId source, CheckpointPart& part) {
  if (!is_pending(part.shard, part.checkpoint)) return;
  const CheckpointPartAck ack{part.shard, part.checkpoint, part.offset};
  node_.replay_host->store_checkpoint_part(
      part.shard, part.checkpoint, part.offset, std::move(part.bytes),
      [this, source, ack, lifetime = std::weak_ptr(lifetime_)] {
        if (!lifetime.expired()) node_.send_message(source, ack);
      });
}

void Checkpoints::handle_message(NodeId /*source*/, const CheckpointPartAck& ack) {
  for (Transfer& transfer : transfers_) {
    if (transfer.shard == ack.shard && transfer.checkpoint == ack.checkpoint &&
        --transfer.missing_ack_counts.at(ack.offset) == 0) {
      transfer.missing_ack_counts.erase(ack.offset);
    }
  }
  advance_transfers();
}

}  // namespace tidemark
