// The part of a shard's hard state from which its rank continues after a failure.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "protocol/types/configuration.h"
#include "protocol/types/replay_host.h"

namespace tidemark {

struct Checkpoint {
  CheckpointId id{};
  uint64_t size_bytes = 0;
  // The rank's last commit before the checkpoint.
  IntervalId interval{};
  // RestartState::input_log_size at the checkpoint.
  uint64_t input_log_offset = 0;
  StreamOffsets streams;
  // See CheckpointRequest.
  bool is_part_of_commit = false;
  TIDEMARK_FIELDS(id, size_bytes, interval, input_log_offset, streams, is_part_of_commit)
};

struct RestartState {
  bool takes_checkpoints = false;
  // The rank's incarnation when it last started in main.
  uint32_t first_incarnation = 0;
  // The earliest start in main that no effect separates from that one. All these starts run the
  // same code before tdm_init_worker.
  uint32_t setup_incarnation = 0;
  // Whether a commit or an output may have taken effect since `first_incarnation`.
  bool has_effects = false;
  // A replay starts from `selected`, which every in-sync replica has with all inputs since.
  // `pending` is newer, and on its way to the backups.
  std::optional<Checkpoint> selected;
  std::optional<Checkpoint> pending;
  // The checkpoint that the last UnprotectEntry has deselected, until another one is selected. No
  // replay starts from it, but the next commit checkpoint may be sent as the changes since.
  std::optional<CheckpointId> transfer_base;
  uint64_t selected_count = 0;
  // The bytes of all inputs so far.
  uint64_t input_log_size = 0;
  StreamOffsets streams;
  // It outlasts a start in main.
  StreamUsage stream_usage;
  // Why the last checkpoint was discarded. It is empty while one is selected.
  std::string unprotected_reason;
  // Those of the commits after `selected`, in their order.
  std::vector<PageHash> page_hashes;

  // The locks that the rank held after its last commit, where a replay ends.
  std::set<LockId> committed_locks;
  // Also those that it held at a later output. They stay with the rank during its replay.
  std::set<LockId> reserved_locks;
  // The locks that were granted with TDM_OWNER_DIED since the last commit. A replay does not repeat
  // those grants, so their next acquirers must be told (P4).
  std::set<LockId> inherited_locks;
  // See FileLockRequest.
  std::optional<LockId> file_lock;
  // See InitializeRequest.
  bool needs_snapshot_image = false;

  const std::optional<Checkpoint>& get_newest() const { return pending ? pending : selected; }
  bool has_pending_commit_checkpoint() const { return pending && pending->is_part_of_commit; }
  // Requires a selected checkpoint that is not newer than the commit of `last_interval`.
  ReplayPlan plan_replay(ShardId shard, IntervalId last_interval) const;
  // The bytes of inputs since `checkpoint`.
  uint64_t get_log_size(const Checkpoint& checkpoint) const {
    return input_log_size - checkpoint.input_log_offset;
  }
  // Why the rank could not continue after a failure, or an empty string if it could.
  std::string explain_missing_protection() const;

  TIDEMARK_FIELDS(takes_checkpoints, first_incarnation, setup_incarnation, has_effects, selected,
                  pending, transfer_base, selected_count, input_log_size, streams, stream_usage,
                  unprotected_reason, page_hashes, committed_locks, reserved_locks, inherited_locks,
                  file_lock, needs_snapshot_image)
};

}  // namespace tidemark
