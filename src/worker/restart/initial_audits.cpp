#include "worker/restart/initial_audits.h"

namespace tidemark {

InitialAudits::Action InitialAudits::select_action(unsigned passed_count) {
  if (has_ended_ || passed_count >= kAuditCount) return Action::none;
  // The events after the checkpoint of an earlier process are unknown.
  if (!start_time_) return Action::commit_checkpoint;
  if (commit_time_ - *start_time_ <= kMaxRepeatedTime) return Action::audit;
  has_ended_ = passed_count != 0;
  return has_ended_ ? Action::none : Action::commit_checkpoint;
}

}  // namespace tidemark
