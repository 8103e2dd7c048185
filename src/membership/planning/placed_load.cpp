#include "membership/planning/placed_load.h"

#include <set>

#include "membership/planning/backup_placement.h"
#include "membership/planning/topology.h"

namespace tidemark {
namespace {

using MachineCounts = std::map<uint32_t, uint64_t>;

// Planning a failure takes time in a large job, so only the most costly ones are planned.
void add_largest_machines(const MachineCounts& counts, std::set<uint32_t>& machines) {
  std::vector<std::pair<uint32_t, uint64_t>> entries(counts.begin(), counts.end());
  std::ranges::stable_sort(entries, std::greater(), &std::pair<uint32_t, uint64_t>::second);
  entries.resize(std::min(entries.size(), kMaxBackupPeerCount));
  for (const auto& [machine, count] : entries) machines.insert(machine);
}

// The machines whose ranks `node` would take over, and those whose shards need the most new copies.
std::set<uint32_t> select_failing_machines(const Topology& topology,
                                           const Configuration& configuration, NodeId node) {
  MachineCounts backup_counts;
  MachineCounts shard_counts;
  for (ShardId shard{0}; shard != configuration.get_metadata_shard(); shard = get_next(shard)) {
    if (configuration.has_in_sync_backup(shard, node))
      ++backup_counts[topology.get_machine(configuration.get_primary(shard))];
    for (const Replica& replica : configuration.get_placement(shard).replicas)
      ++shard_counts[topology.get_machine(replica.node)];
  }
  shard_counts.erase(topology.get_machine(node));
  std::set<uint32_t> machines;
  add_largest_machines(backup_counts, machines);
  add_largest_machines(shard_counts, machines);
  return machines;
}

ShardLoad get_maximum(const ShardLoad& first, const ShardLoad& second) {
  return {std::max(first.rank_count, second.rank_count),
          std::max(first.shard_count, second.shard_count)};
}

}  // namespace

std::optional<PlacedLoad> forecast_placed_load(const JobLayout& layout,
                                               const Configuration& configuration, NodeId node) {
  if (std::ranges::adjacent_find(layout.rank_counts, std::not_equal_to()) ==
      layout.rank_counts.end()) {
    return std::nullopt;
  }
  const ShardLoad current = get_maximum({1, 1}, count_loads(layout, configuration)[to_index(node)]);
  PlacedLoad load{current, current};
  const Topology topology(layout, configuration.members);
  for (const uint32_t machine : select_failing_machines(topology, configuration, node)) {
    MembershipChange change;
    for (const NodeId member : topology.get_nodes()) {
      if (topology.get_machine(member) == machine) change.evicted_nodes.push_back(member);
    }
    if (const std::optional<Configuration> next = plan_change(layout, configuration, change))
      load.after_failure =
          get_maximum(load.after_failure, count_loads(layout, *next)[to_index(node)]);
  }
  return load;
}

}  // namespace tidemark
