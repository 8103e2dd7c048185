// The checkpoints and input logs of model workers. Their bytes only name CommitStates, which stay
// outside the nodes. A replay finds the right state only if its node has stored every byte.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/types/worker_messages.h"
#include "simulator/memory_model.h"

namespace tidemark::simulator {

// A model worker inside a commit, or at its start in main.
struct CommitState {
  // The number is 0 at the start in main.
  IntervalName interval;
  // The index of the next instruction. A worker that has not committed must still look it up.
  std::optional<size_t> position;
  std::set<LockId> held_locks;
  // With ReplicationMode::replay: the worker's valid and dirty pages, by block and index.
  std::map<std::pair<BlockId, unsigned>, Bytes> pages;
  // The rank's last state that no replay from an earlier one reaches with the same pages, or 0.
  uint64_t unreproducible_state_index = 0;
};

// The states of all workers of a simulation.
using CommitStates = std::deque<CommitState>;

struct LogPosition {
  uint64_t state_index = 0;
  // Identifies the last record of the log, to which the next one refers.
  uint64_t last_record = 0;
};

// Where a replay has ended.
struct ReplayPoint : LogPosition {
  // The replay has started from an interval checkpoint, which has no pages.
  bool is_inside_interval = false;
};

// Produces the bytes of one worker's inputs and checkpoints.
class ModelLogWriter {
 public:
  ModelLogWriter(Random& random, LogPosition start) : random_(random), point_(start) {}

  // The worker has replayed up to its starting point, and abandons the log's later commits.
  InputLogRequest record_restart();
  // A replay reaches the commit of an unlogged interval only from its commit checkpoint.
  InputLogRequest record_commit(uint64_t state_index, bool is_unlogged = false);
  // An audit may end there, until a commit or a restart follows.
  InputLogRequest record_trial_commit();
  InputLogRequest record_input();
  Bytes create_checkpoint(bool is_part_of_commit = false);
  // The model continues from it by repeating the open interval.
  Bytes create_interval_checkpoint();

 private:
  InputLogRequest create_record(uint64_t kind);

  Random& random_;
  LogPosition point_;
};

// Throws std::logic_error if a byte is wrong, or if the log lacks a record or a commit. Only
// an audit may end before the log's last two commits.
ReplayPoint replay_model_log(std::span<const std::byte> checkpoint, std::span<const std::byte> log,
                             uint64_t commit_count, bool is_audit = false);

}  // namespace tidemark::simulator
