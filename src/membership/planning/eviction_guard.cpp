#include "membership/planning/eviction_guard.h"

namespace tidemark {
namespace {

bool has_copy_on(const ShardPlacement& shard, const std::set<NodeId>& nodes) {
  return std::any_of(shard.replicas.begin(), shard.replicas.end(), [&](const Replica& replica) {
    return replica.is_in_sync && nodes.contains(replica.node);
  });
}

}  // namespace

bool needs_suspension(const Configuration& current, const std::vector<NodeId>& evicted_nodes) {
  if (current.state != JobState::active || current.is_degraded) return false;
  const std::set<NodeId> evicted(evicted_nodes.begin(), evicted_nodes.end());
  return std::any_of(current.shards.begin(), current.shards.end(),
                     [&](const ShardPlacement& shard) { return has_copy_on(shard, evicted); });
}

Configuration plan_suspension(const JobLayout& layout, const Configuration& current) {
  Configuration next = plan_change(layout, current, {}).value();
  next.is_degraded = true;
  return next;
}

std::vector<NodeId> find_unconfirmed_survivors(const Configuration& current,
                                               const std::vector<NodeId>& evicted_nodes,
                                               const std::set<NodeId>& confirmed_nodes) {
  const std::set<NodeId> evicted(evicted_nodes.begin(), evicted_nodes.end());
  std::set<NodeId> confirmed_survivors = confirmed_nodes;
  for (const NodeId node : evicted) confirmed_survivors.erase(node);
  std::set<NodeId> unconfirmed;
  for (const ShardPlacement& shard : current.shards) {
    if (!has_copy_on(shard, evicted) || has_copy_on(shard, confirmed_survivors)) continue;
    for (const Replica& replica : shard.replicas) {
      if (replica.is_in_sync && !evicted.contains(replica.node)) unconfirmed.insert(replica.node);
    }
  }
  return {unconfirmed.begin(), unconfirmed.end()};
}

}  // namespace tidemark
