#include "protocol/replication/restart_state.h"

#include "common/check.h"

namespace tidemark {

bool Checkpoint::is_held_by_all(const ShardPlacement& placement) const {
  return std::ranges::all_of(
      placement.replicas, [&](const Replica& replica) { return holders.contains(replica.node); });
}

const Checkpoint* RestartState::find_redundant_checkpoint(const ShardPlacement& placement) const {
  const bool is_redundant = std::ranges::all_of(placement.replicas, [&](const Replica& replica) {
    return !replica.is_in_sync || can_replay_on(replica.node);
  });
  return is_redundant ? &*selected : nullptr;
}

ReplayPlan RestartState::plan_replay(ShardId shard, IntervalId last_interval) const {
  TIDEMARK_CHECK(selected && selected->interval <= last_interval);
  return {shard, selected->id, to_index(last_interval) - to_index(selected->interval)};
}

std::string RestartState::explain_missing_protection(const ShardPlacement& placement) const {
  if (selected && selected->is_held_by_all(placement)) return {};
  if (!unprotected_reason.empty()) return unprotected_reason;
  return selected ? "its new backup has not received a checkpoint yet"
                  : "its first checkpoint is not complete";
}

}  // namespace tidemark
