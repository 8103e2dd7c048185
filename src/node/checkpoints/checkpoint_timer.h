#pragma once

#include <chrono>
#include <map>

#include "common/identifiers.h"

namespace tidemark {

// Decides when a node's workers take checkpoints. It has no I/O and reads no clock.
//
// A replay repeats a rank's computation but none of its waits. The interval therefore counts only
// `compute_time`, and a job that mostly waits for the network takes few checkpoints.
class CheckpointTimer {
 public:
  using Duration = std::chrono::steady_clock::duration;
  using TimePoint = std::chrono::steady_clock::time_point;

  explicit CheckpointTimer(Duration max_replay_time) : max_replay_time_(max_replay_time) {}

  // A worker that has replayed the rank is due at once, so that no replay grows with each failure.
  void add_worker(Rank rank, Duration compute_time, bool has_replayed);
  void remove_worker(Rank rank) { workers_.erase(rank); }
  void record_checkpoint(Rank rank, Duration compute_time, Duration pause);
  void record_lost_protection(Rank rank, TimePoint now);
  bool is_due(Rank rank, Duration compute_time, TimePoint now) const;

 private:
  struct Worker {
    Duration due_compute_time{};
    Duration last_pause{};
    TimePoint retry_time = TimePoint::max();
    TimePoint last_loss_time;
    Duration retry_delay{};
  };

  Duration max_replay_time_;
  std::map<Rank, Worker> workers_;
};

}  // namespace tidemark
