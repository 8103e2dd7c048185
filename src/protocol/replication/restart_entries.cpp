// The entries of ShardReplica that concern checkpoints, input logs and failures.
#include "protocol/replication/shard_replica.h"

namespace tidemark {

void ShardReplica::execute(const InputEntry& entry) {
  RestartState& restart = header_.restart;
  restart.input_log_size += entry.bytes.size();
  restart.streams.input += entry.streams.input;
  restart.streams.output = std::max(restart.streams.output, entry.streams.output);
  restart.streams.error = std::max(restart.streams.error, entry.streams.error);
  reserve_locks(entry.reserved_locks);
  replay_host_->store_inputs(shard_, entry.bytes);
}

void ShardReplica::execute(const OutputEntry& entry) {
  header_.restart.has_effects = true;
  reserve_locks(entry.held_locks);
}

void ShardReplica::execute(const InheritLockEntry& entry) {
  header_.restart.inherited_locks.insert(entry.lock);
}

void ShardReplica::execute(const CheckpointEntry& entry) {
  RestartState& restart = header_.restart;
  restart.pending = {CheckpointId{header_.log_index + 1},
                     entry.size_bytes,
                     header_.record.interval,
                     restart.input_log_size,
                     entry.streams,
                     entry.is_part_of_commit};
  restart.streams.input = entry.streams.input;
  restart.streams.output = std::max(restart.streams.output, entry.streams.output);
  restart.streams.error = std::max(restart.streams.error, entry.streams.error);
  replay_host_->open_checkpoint(shard_, restart.pending->id, {});
  retain_checkpoints();
}

void ShardReplica::execute(const SelectCheckpointEntry& /*entry*/) {
  header_.restart.selected = std::exchange(header_.restart.pending, std::nullopt);
  header_.restart.transfer_base.reset();
  ++header_.restart.selected_count;
  header_.restart.unprotected_reason.clear();
  std::erase_if(header_.restart.page_hashes, [this](const PageHash& hash) {
    return hash.commit_count <= to_index(header_.restart.selected->interval);
  });
  retain_checkpoints();
}

void ShardReplica::add_page_hashes(const std::vector<PageHash>& hashes) {
  std::vector<PageHash>& all_hashes = header_.restart.page_hashes;
  all_hashes.insert(all_hashes.end(), hashes.begin(), hashes.end());
}

void ShardReplica::execute(const UnprotectEntry& entry) {
  RestartState& restart = header_.restart;
  // The worker no longer announces its outputs.
  restart.has_effects = true;
  restart.unprotected_reason = entry.reason;
  restart.transfer_base = restart.selected ? std::optional(restart.selected->id) : std::nullopt;
  restart.page_hashes.clear();
  restart.selected.reset();
  restart.pending.reset();
  retain_checkpoints();
}

void ShardReplica::execute(const FailureEntry& entry) {
  CommitRecord& record = header_.record;
  RestartState& restart = header_.restart;
  staged_ = {};
  staged_images_.clear();
  changed_locks_.reset();
  record.incarnation = entry.incarnation;
  if (!entry.is_move) ++record.restarts_since_commit;
  // A replay may leave the path on which the dead worker took this checkpoint.
  restart.pending.reset();
  const bool can_replay = record.state == RankState::alive && restart.selected;
  if (can_replay || (restart.takes_checkpoints && !restart.has_effects)) {
    if (!can_replay) restart.reserved_locks.clear();
    // The new worker has not made the later acquires, so nobody is told that their owner died.
    std::erase_if(restart.inherited_locks, [&](LockId lock) {
      if (restart.reserved_locks.contains(lock)) return false;
      record.orphaned_locks.insert(lock);
      return true;
    });
    record.locks = restart.reserved_locks;
  } else {
    record.orphaned_locks.merge(record.locks);
    record.locks.clear();
    if (record.state == RankState::alive && record.mode == RankMode::plain) {
      record.state = RankState::lost;
    }
  }
  if (!can_replay) restart.file_lock.reset();
  if (!can_replay && header_.unsent_pages.empty()) {
    restart = {
        .takes_checkpoints = restart.takes_checkpoints,
        .first_incarnation = entry.incarnation,
        .setup_incarnation = restart.has_effects ? entry.incarnation : restart.setup_incarnation,
        .stream_usage = restart.stream_usage};
  }
  retain_checkpoints();
}

void ShardReplica::record_lock_change(LockId lock) {
  if (changed_locks_) changed_locks_->insert(lock);
}

void ShardReplica::reserve_locks(const std::set<LockId>& locks) {
  for (const LockId lock : locks) {
    if (header_.restart.reserved_locks.insert(lock).second) record_lock_change(lock);
  }
}

void ShardReplica::record_committed_locks() {
  RestartState& restart = header_.restart;
  restart.has_effects = true;
  if (!restart.takes_checkpoints) return changed_locks_.reset();
  if (!changed_locks_) restart.committed_locks = restart.reserved_locks = header_.record.locks;
  for (const LockId lock :
       std::exchange(changed_locks_, std::set<LockId>()).value_or(std::set<LockId>())) {
    for (std::set<LockId>* locks : {&restart.committed_locks, &restart.reserved_locks}) {
      if (header_.record.locks.contains(lock)) {
        locks->insert(lock);
      } else {
        locks->erase(lock);
      }
    }
  }
  restart.inherited_locks.clear();
}

void ShardReplica::retain_checkpoints() {
  const RestartState& restart = header_.restart;
  if (!restart.takes_checkpoints) return;
  std::vector<CheckpointId> checkpoints;
  if (restart.transfer_base) checkpoints.push_back(*restart.transfer_base);
  if (restart.selected) checkpoints.push_back(restart.selected->id);
  if (restart.pending) checkpoints.push_back(restart.pending->id);
  replay_host_->retain_checkpoints(shard_, std::move(checkpoints));
}

}  // namespace tidemark
