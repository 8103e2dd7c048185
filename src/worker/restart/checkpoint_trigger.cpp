#include "worker/restart/checkpoint_trigger.h"

namespace tidemark {
namespace {

// The API rejects this slot.
constexpr ReductionKey kFlagKey{TDM_REDUCTION_SLOT_COUNT, ReductionOperation::maximum};
// A rank waits this fraction of the maximum replay time for a barrier.
constexpr int kBarrierTimeoutDivisor = 8;
constexpr uint64_t kMinOverdueCommitCount = 16;

}  // namespace

void CheckpointTrigger::record_request(bool is_urgent, Clock::time_point now) {
  if (!request_time_) request_time_ = now;
  is_due_ |= is_urgent;
}

void CheckpointTrigger::prepare_commit(CommitRequest& request) {
  if (request_time_) ++commits_since_request_;
  if (request.kind == CommitKind::barrier && request_time_ && !is_due_) {
    request.contributions.reductions.add_value(kFlagKey, 1);
  }
}

void CheckpointTrigger::record_barrier(BarrierResults& results, bool is_protected) {
  uses_barriers_ = true;
  // An unprotected rank tries again only when its node asks.
  is_due_ |= results.reductions.erase(kFlagKey) != 0 && is_protected;
}

void CheckpointTrigger::record_attempt() {
  request_time_.reset();
  commits_since_request_ = 0;
  is_due_ = uses_barriers_ = false;
}

bool CheckpointTrigger::is_due(Clock::time_point now) const {
  if (is_due_ || !request_time_) return is_due_;
  return !uses_barriers_ || now - *request_time_ > max_replay_time_ / kBarrierTimeoutDivisor;
}

bool CheckpointTrigger::is_overdue(Clock::time_point now) const {
  return commits_since_request_ >= kMinOverdueCommitCount &&
         now - *request_time_ > max_replay_time_;
}

}  // namespace tidemark
