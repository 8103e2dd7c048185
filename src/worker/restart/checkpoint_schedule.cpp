#include "worker/restart/checkpoint_schedule.h"

namespace tidemark {
namespace {

// The API rejects this slot.
constexpr ReductionKey kFlagKey{TDM_REDUCTION_SLOT_COUNT, ReductionOperation::maximum};
// A rank waits this fraction of the maximum replay time for a barrier.
constexpr int kBarrierTimeoutDivisor = 8;

}  // namespace

void CheckpointSchedule::record_request(bool is_urgent, Clock::time_point now) {
  if (!request_time_) request_time_ = now;
  is_due_ |= is_urgent;
}

void CheckpointSchedule::prepare_commit(CommitRequest& request) const {
  if (request.kind == CommitKind::barrier && request_time_ && !is_due_) {
    request.contributions.reductions.add_value(kFlagKey, 1);
  }
}

void CheckpointSchedule::record_barrier(BarrierResults& results, bool is_protected) {
  uses_barriers_ = true;
  // An unprotected rank tries again only when its node asks.
  is_due_ |= results.reductions.erase(kFlagKey) != 0 && is_protected;
}

void CheckpointSchedule::record_attempt() {
  request_time_.reset();
  is_due_ = uses_barriers_ = false;
}

bool CheckpointSchedule::is_due(Clock::time_point now) const {
  if (is_due_ || !request_time_) return is_due_;
  return !uses_barriers_ || now - *request_time_ > max_replay_time_ / kBarrierTimeoutDivisor;
}

bool CheckpointSchedule::is_overdue(Clock::time_point now) const {
  return request_time_ && now - *request_time_ > max_replay_time_;
}

}  // namespace tidemark
