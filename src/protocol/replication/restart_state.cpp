#include "protocol/replication/restart_state.h"

#include "common/check.h"

namespace tidemark {

ReplayPlan RestartState::plan_replay(ShardId shard, IntervalId last_interval) const {
  TIDEMARK_CHECK(selected && selected->interval <= last_interval);
  return {shard, selected->id, to_index(last_interval) - to_index(selected->interval)};
}

std::string RestartState::explain_missing_protection() const {
  if (selected) return {};
  return unprotected_reason.empty() ? "its first checkpoint is not complete" : unprotected_reason;
}

}  // namespace tidemark
