// plan_change() computes a target placement and adds its missing replicas as joining. The target
// depends only on the members and the in-sync replicas, so plan_completed_copies() computes the
// same one again and switches to it.
#include "membership/planning/planner.h"

#include "common/check.h"
#include "membership/planning/backup_placement.h"
#include "membership/planning/rank_placement.h"

namespace tidemark {
namespace {

bool has_replica_on(const ShardPlacement& shard, NodeId node) {
  return std::any_of(shard.replicas.begin(), shard.replicas.end(),
                     [&](const Replica& replica) { return replica.node == node; });
}

size_t count_copies(const ShardPlacement& shard) {
  return std::count_if(shard.replicas.begin(), shard.replicas.end(),
                       [](const Replica& replica) { return replica.is_in_sync; });
}

bool has_replica(const Configuration& configuration, const Replica& replica) {
  return std::ranges::any_of(configuration.shards, [&](const ShardPlacement& shard) {
    return std::ranges::count(shard.replicas, replica) != 0;
  });
}

bool can_hold_all_copies(const JobLayout& layout, const Configuration& configuration,
                         const std::set<NodeId>& excluded_nodes) {
  return Topology(layout, configuration.members, excluded_nodes).get_copy_count() ==
         Topology(layout, configuration.members).get_copy_count();
}

bool has_single_copy(const ShardPlacement& shard) { return count_copies(shard) == 1; }

void set_in_sync_replicas(ShardPlacement& shard, const std::vector<NodeId>& nodes) {
  shard.replicas.clear();
  for (const NodeId node : nodes) shard.replicas.push_back({node, true});
}

JobState get_job_state(const Topology& topology) {
  return topology.is_under_replicated() ? JobState::under_replicated : JobState::active;
}

ShardNodes plan_target(const Topology& topology, const std::vector<ShardPlacement>& shards,
                       bool can_move_ranks, const std::set<NodeId>& excluded_nodes = {}) {
  ShardNodes current(shards.size());
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    for (const Replica& replica : shards[shard].replicas) {
      if (replica.is_in_sync && !excluded_nodes.contains(replica.node)) {
        current[shard].push_back(replica.node);
      }
    }
  }
  std::vector<NodeId> primaries;
  if (can_move_ranks) {
    primaries = place_ranks(topology, current);
  } else {
    for (const std::vector<NodeId>& nodes : current) primaries.push_back(nodes.front());
  }
  return place_backups(topology, current, primaries, can_move_ranks);
}

void add_joining_replicas(std::vector<ShardPlacement>& shards, const ShardNodes& target) {
  for (size_t shard = 0; shard < target.size(); ++shard) {
    for (const NodeId node : target[shard]) {
      if (!has_replica_on(shards[shard], node)) shards[shard].replicas.push_back({node, false});
    }
  }
}

std::map<Rank, NodeId> list_moving_ranks(const JobLayout& layout,
                                         const Configuration& configuration,
                                         const ShardNodes& target) {
  std::map<Rank, NodeId> ranks;
  for (uint32_t index = 0; layout.prepares_moves && index < layout.worker_count; ++index) {
    if (target[index].front() != configuration.get_primary(ShardId{index}))
      ranks[Rank{index}] = target[index].front();
  }
  return ranks;
}

bool may_become_primary(const JobLayout& layout, const Configuration& configuration, uint32_t index,
                        NodeId node) {
  if (!layout.prepares_moves || ShardId{index} == configuration.get_metadata_shard()) return true;
  const auto move = configuration.moving_ranks.find(Rank{index});
  return move != configuration.moving_ranks.end() && move->second == node;
}

// Removes the joining replicas and those on `is_lost` nodes, and promotes the least loaded backups.
// Returns false if a shard has no replica left.
bool remove_lost_replicas(std::vector<ShardPlacement>& shards, const std::vector<bool>& is_lost) {
  std::vector<uint32_t> rank_counts(is_lost.size());
  for (size_t rank = 0; rank + 1 < shards.size(); ++rank) {
    ++rank_counts[to_index(shards[rank].replicas.front().node)];
  }
  for (ShardPlacement& shard : shards) {
    std::vector<Replica>& replicas = shard.replicas;
    const bool is_primary_lost = is_lost[to_index(replicas.front().node)];
    std::erase_if(replicas, [&](const Replica& replica) {
      return !replica.is_in_sync || is_lost[to_index(replica.node)];
    });
    if (replicas.empty()) return false;
    if (!is_primary_lost) continue;
    std::stable_sort(replicas.begin(), replicas.end(), [&](const Replica& a, const Replica& b) {
      return rank_counts[to_index(a.node)] < rank_counts[to_index(b.node)];
    });
    ++rank_counts[to_index(replicas.front().node)];
    ++shard.incarnation;
    shard.has_moved = false;
  }
  return true;
}

// The primary and as many other replicas as are needed, on distinct machines, and in two
// failure domains if possible.
std::vector<NodeId> select_existing_replicas(const Topology& topology,
                                             const ShardPlacement& shard) {
  std::vector<NodeId> nodes;
  for (const Replica& replica : shard.replicas) {
    if (nodes.size() < topology.get_copy_count() &&
        !topology.contains_machine_of(nodes, replica.node)) {
      nodes.push_back(replica.node);
    }
  }
  for (const Replica& replica : shard.replicas) {
    if (nodes.size() > 1 && topology.are_in_one_domain(nodes) &&
        topology.get_domain(replica.node) != topology.get_domain(nodes.front())) {
      nodes.back() = replica.node;
    }
  }
  return nodes;
}

}  // namespace

Configuration plan_initial_configuration(const JobLayout& layout, std::vector<Member> members) {
  TIDEMARK_CHECK(layout.worker_count > 0);
  std::sort(members.begin(), members.end());
  const Topology topology(layout, members);
  Configuration initial{.epoch = Epoch{1},
                        .state = get_job_state(topology),
                        .members = std::move(members),
                        .shards = std::vector<ShardPlacement>(layout.worker_count + 1)};
  const ShardNodes target = plan_target(topology, initial.shards, true);
  for (size_t shard = 0; shard < target.size(); ++shard) {
    set_in_sync_replicas(initial.shards[shard], target[shard]);
  }
  return initial;
}

std::optional<Configuration> plan_change(const JobLayout& layout, const Configuration& current,
                                         const MembershipChange& change) {
  Configuration next{.epoch = get_next(current.epoch),
                     .members = current.members,
                     .shards = current.shards,
                     .job_id = current.job_id};
  std::vector<bool> is_lost(layout.host_indices.size());
  for (const NodeId node : change.evicted_nodes) is_lost.at(to_index(node)) = true;
  for (const Member& member : change.joining_members) is_lost.at(to_index(member.node)) = true;
  if (!remove_lost_replicas(next.shards, is_lost)) return std::nullopt;
  std::erase_if(next.members, [&](const Member& member) { return is_lost[to_index(member.node)]; });
  next.members.insert(next.members.end(), change.joining_members.begin(),
                      change.joining_members.end());
  std::sort(next.members.begin(), next.members.end());
  for (const Rank rank : change.failed_ranks) {
    next.shards.at(to_index(rank)).incarnation =
        current.get_placement(to_shard(rank)).incarnation + 1;
    next.shards.at(to_index(rank)).has_moved = false;
  }
  for (const Rank rank : change.relocated_ranks) {
    std::vector<Replica>& replicas = next.shards.at(to_index(rank)).replicas;
    std::rotate(replicas.begin(), replicas.begin() + 1, replicas.end());
  }

  const Topology topology(layout, next.members);
  next.state = get_job_state(topology);
  if (topology.is_under_replicated()) return next;
  const ShardNodes target = plan_target(topology, next.shards, change.can_move_ranks);
  add_joining_replicas(next.shards, target);
  next.is_degraded = layout.replica_count > 1 &&
                     std::any_of(next.shards.begin(), next.shards.end(), has_single_copy);
  if (!next.is_degraded) next.moving_ranks = list_moving_ranks(layout, next, target);
  return next;
}

bool has_missing_copies(const JobLayout& layout, const Configuration& configuration) {
  const uint32_t copy_count = Topology(layout, configuration.members).get_copy_count();
  return std::ranges::any_of(configuration.shards, [&](const ShardPlacement& shard) {
    return count_copies(shard) < copy_count;
  });
}

RefusalRemedy select_refusal_remedy(const JobLayout& layout, const Configuration& configuration,
                                    NodeId node) {
  const bool is_joining = has_replica(configuration, {node, /*is_in_sync=*/false});
  if (is_joining && !has_missing_copies(layout, configuration)) return RefusalRemedy::cancel_copies;
  if (is_joining && has_replica(configuration, {node, /*is_in_sync=*/true}) &&
      can_hold_all_copies(layout, configuration, {node})) {
    return RefusalRemedy::redirect_copies;
  }
  const bool has_primary = std::ranges::any_of(
      configuration.shards,
      [&](const ShardPlacement& shard) { return shard.replicas.front().node == node; });
  return has_primary || Topology(layout, configuration.members, {node}).is_under_replicated()
             ? RefusalRemedy::none
             : RefusalRemedy::evict_node;
}

bool can_refuse_copies(const JobLayout& layout, const Configuration& configuration, NodeId node,
                       bool has_low_limit, bool has_refused_placement) {
  if (!has_replica(configuration, {node, /*is_in_sync=*/false})) return false;
  const RefusalRemedy remedy = select_refusal_remedy(layout, configuration, node);
  if (remedy == RefusalRemedy::none) return false;
  if (remedy == RefusalRemedy::redirect_copies && has_refused_placement) return false;
  return has_low_limit || remedy == RefusalRemedy::cancel_copies ||
         (!has_replica(configuration, {node, /*is_in_sync=*/true}) &&
          can_hold_all_copies(layout, configuration, {node}));
}

std::optional<Configuration> plan_redirected_copies(const JobLayout& layout,
                                                    const Configuration& current,
                                                    const std::set<NodeId>& full_nodes) {
  if (!can_hold_all_copies(layout, current, full_nodes)) return std::nullopt;
  Configuration next = plan_cancelled_copies(current);
  const Topology topology(layout, current.members, full_nodes);
  add_joining_replicas(next.shards, plan_target(topology, next.shards, /*can_move_ranks=*/false));
  return next;
}

Configuration plan_cancelled_copies(const Configuration& current) {
  Configuration next{.epoch = get_next(current.epoch),
                     .state = current.state,
                     .members = current.members,
                     .shards = current.shards,
                     .job_id = current.job_id};
  for (ShardPlacement& shard : next.shards)
    std::erase_if(shard.replicas, [](const Replica& replica) { return !replica.is_in_sync; });
  return next;
}

bool has_shard_in_one_domain(const JobLayout& layout, const Configuration& configuration) {
  const std::vector<uint32_t>& domains = layout.domain_indices;
  if (std::ranges::adjacent_find(domains, std::not_equal_to()) == domains.end()) return false;
  return std::ranges::any_of(configuration.shards, [&](const ShardPlacement& shard) {
    return shard.replicas.size() > 1 &&
           std::ranges::all_of(shard.replicas, [&](const Replica& replica) {
             return domains[to_index(replica.node)] ==
                    domains[to_index(shard.replicas.front().node)];
           });
  });
}

std::vector<ShardLoad> count_loads(const JobLayout& layout, const Configuration& configuration) {
  std::vector<ShardLoad> loads(layout.host_indices.size());
  for (ShardId shard{0}; shard != configuration.get_metadata_shard(); shard = get_next(shard)) {
    ++loads.at(to_index(configuration.get_primary(shard))).rank_count;
    for (const Replica& replica : configuration.get_placement(shard).replicas)
      ++loads.at(to_index(replica.node)).shard_count;
  }
  return loads;
}

std::vector<ShardLoad> count_loads_after_moves(const JobLayout& layout,
                                               const Configuration& configuration) {
  std::vector<ShardLoad> loads = count_loads(layout, configuration);
  for (const auto& [rank, target] : configuration.moving_ranks) {
    --loads[to_index(configuration.get_primary(to_shard(rank)))].rank_count;
    ++loads[to_index(target)].rank_count;
  }
  return loads;
}

Configuration plan_withdrawal(const JobLayout& layout, const Configuration& current,
                              const std::set<NodeId>& nodes) {
  Configuration next = plan_cancelled_copies(current);
  const Topology topology(layout, current.members, nodes);
  const ShardNodes target = plan_target(topology, current.shards, true, nodes);
  add_joining_replicas(next.shards, target);
  next.moving_ranks = list_moving_ranks(layout, next, target);
  return next;
}

Configuration plan_completed_copies(const JobLayout& layout, const Configuration& current,
                                    bool can_move_ranks, const std::set<NodeId>& leaving_nodes) {
  TIDEMARK_CHECK(can_move_ranks || leaving_nodes.empty());
  const Topology topology(layout, current.members, leaving_nodes);
  Configuration next{.epoch = get_next(current.epoch),
                     .state = get_job_state(topology),
                     .members = current.members,
                     .shards = current.shards,
                     .job_id = current.job_id};
  std::erase_if(next.members,
                [&](const Member& member) { return leaving_nodes.contains(member.node); });
  const ShardNodes target = plan_target(topology, current.shards, can_move_ranks, leaving_nodes);
  for (size_t index = 0; index < target.size(); ++index) {
    ShardPlacement& shard = next.shards[index];
    const NodeId old_primary = shard.replicas.front().node;
    // The target differs from the copied one if plan_change() had another `can_move_ranks`.
    const bool is_copied = std::all_of(target[index].begin(), target[index].end(),
                                       [&](NodeId node) { return has_replica_on(shard, node); }) &&
                           (target[index].front() == old_primary ||
                            may_become_primary(layout, current, index, target[index].front()));
    TIDEMARK_CHECK(is_copied || leaving_nodes.empty());
    set_in_sync_replicas(shard,
                         is_copied ? target[index] : select_existing_replicas(topology, shard));
    if (shard.replicas.front().node == old_primary) continue;
    ++shard.incarnation;
    shard.has_moved = true;
  }
  return next;
}

}  // namespace tidemark
