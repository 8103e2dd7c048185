#include "protocol/replication/restart_state.h"

#include "common/check.h"

namespace tidemark {

ReplayPlan RestartState::plan_replay(ShardId shard, IntervalId last_interval) const {
  TIDEMARK_CHECK(selected && selected->interval <= last_interval);
  const uint64_t earlier_count = to_index(selected->interval);
  ReplayPlan plan{shard, selected->id, to_index(last_interval) - earlier_count};
  for (const auto& [commit_count, pages, hash] : page_hashes) {
    if (commit_count > earlier_count && commit_count <= to_index(last_interval))
      plan.page_hashes.push_back({commit_count - earlier_count, pages, hash});
  }
  return plan;
}

std::string RestartState::explain_missing_protection() const {
  if (selected) return {};
  return unprotected_reason.empty() ? "its first checkpoint is not complete" : unprotected_reason;
}

}  // namespace tidemark
