// Decides at which call a worker takes the checkpoint that its node has asked for.
#pragma once

#include <chrono>
#include <optional>

#include "protocol/types/worker_messages.h"

namespace tidemark {

// Pauses at different barriers add up, because each one delays all ranks. So a rank that is asked
// raises a flag in a reduction of its next barrier, after which every rank takes a checkpoint. A
// rank takes one alone if it is unprotected, or if no barrier comes soon enough.
class CheckpointTrigger {
 public:
  using Clock = std::chrono::steady_clock;

  explicit CheckpointTrigger(Clock::duration max_replay_time) : max_replay_time_(max_replay_time) {}

  // The node asks for a checkpoint. An urgent one waits for no barrier.
  void record_request(bool is_urgent, Clock::time_point now);
  // Precedes each commit.
  void prepare_commit(CommitRequest& request);
  // Removes the flag from the results of a barrier.
  void record_barrier(BarrierResults& results, bool is_protected);
  // Follows a checkpoint or its refusal.
  void record_attempt();

  bool has_request() const { return is_due_ || request_time_; }
  bool is_due(Clock::time_point now) const;
  // Returns whether the node has waited for longer than `max_replay_time`, and for so many commits
  // that further waiting is unlikely to help.
  bool is_overdue(Clock::time_point now) const;

 private:
  Clock::duration max_replay_time_;
  std::optional<Clock::time_point> request_time_;
  uint64_t commits_since_request_ = 0;
  bool is_due_ = false;
  // The program has passed a barrier since the last attempt.
  bool uses_barriers_ = false;
};

}  // namespace tidemark
