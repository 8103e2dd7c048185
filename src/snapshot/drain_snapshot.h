#pragma once

#include <chrono>

#include "snapshot/peer_calls.h"

namespace tidemark {

// The disks of drained hosts may have both copies of a part, and undo records. A drain is therefore
// complete only after a snapshot in an epoch without them. Any node can ask the coordinator for it,
// also one that has left the job.
class DrainSnapshot {
 public:
  DrainSnapshot(PeerCalls& calls, std::function<void()> request_snapshot)
      : calls_(calls), request_snapshot_(std::move(request_snapshot)) {}

  // The query or its reply may be lost, so the caller repeats it.
  void send_query(const Configuration& configuration);
  const DrainReply& get_last_reply() const { return last_reply_; }

  // The job may have a snapshot on the hosts' own disks.
  void record_local_snapshot() { has_local_snapshot_ = true; }
  // At the coordinator: a snapshot of the present epoch has succeeded, or failed with `error`.
  void record_outcome(std::string error);
  void handle_query(const DrainQuery& query, const PeerCalls::ReplyHandler& send_reply);

 private:
  using Clock = std::chrono::steady_clock;

  PeerCalls& calls_;
  const std::function<void()> request_snapshot_;
  DrainReply last_reply_;
  bool has_local_snapshot_ = false;
  DrainReply outcome_;
  // The epoch in which a requested snapshot has no outcome yet.
  Epoch request_epoch_{};
  Clock::time_point retry_time_;
};

}  // namespace tidemark
