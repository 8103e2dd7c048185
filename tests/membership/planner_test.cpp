#include "membership/planning/planner.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "membership/layouts.h"
#include "membership/planning/backup_placement.h"

namespace tidemark {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;
using NodeCounts = std::map<uint32_t, uint32_t>;

Configuration plan_full_job(const JobLayout& layout) {
  std::vector<Member> members;
  members.reserve(layout.host_indices.size());
  for (uint32_t node = 0; node < layout.host_indices.size(); ++node) {
    members.push_back({NodeId{node}, 1});
  }
  return plan_initial_configuration(layout, members);
}

// Counts, per node, the replicas of ranks' shards for which is_counted(index, replica) holds.
template <class Predicate>
NodeCounts count_replicas(const Configuration& configuration, Predicate is_counted) {
  NodeCounts counts;
  for (uint32_t rank = 0; rank < configuration.get_worker_count(); ++rank) {
    const std::vector<Replica>& replicas = configuration.shards[rank].replicas;
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (is_counted(index, replicas[index])) ++counts[to_index(replicas[index].node)];
    }
  }
  return counts;
}

NodeCounts count_ranks(const Configuration& configuration) {
  return count_replicas(configuration, [](size_t index, const Replica&) { return index == 0; });
}

NodeCounts count_backups(const Configuration& configuration) {
  return count_replicas(configuration, [](size_t index, const Replica&) { return index != 0; });
}

uint32_t get_max_count(const NodeCounts& counts) {
  uint32_t max_count = 0;
  for (const auto& [node, count] : counts) max_count = std::max(max_count, count);
  return max_count;
}

std::vector<uint32_t> get_primaries(const Configuration& configuration) {
  std::vector<uint32_t> nodes;
  nodes.reserve(configuration.get_worker_count());
  for (uint32_t rank = 0; rank < configuration.get_worker_count(); ++rank) {
    nodes.push_back(to_index(configuration.get_primary(ShardId{rank})));
  }
  return nodes;
}

Configuration apply_change(const JobLayout& layout, const Configuration& current,
                           const MembershipChange& change) {
  const Configuration next = plan_change(layout, current, change).value();
  return next.has_joining_replicas() ? plan_completed_copies(layout, next, change.can_move_ranks)
                                     : next;
}

TEST(Planner, RanksAreContiguousAndSparesAreEmpty) {
  const Configuration initial = plan_full_job(create_layout(5, 7, 2, 2));
  EXPECT_THAT(get_primaries(initial), ElementsAre(0, 0, 0, 1, 1, 2, 2));
  EXPECT_LT(count_backups(initial).rbegin()->first, 3);
}

TEST(Planner, NodesWithoutRanksHoldTheBackups) {
  const Configuration initial = plan_full_job(create_layout(4, 2));
  EXPECT_THAT(get_primaries(initial), ElementsAre(0, 1));
  EXPECT_THAT(count_backups(initial), ElementsAre(Pair(2, 1), Pair(3, 1)));
}

TEST(Planner, SingleNodeIsActiveOnlyWithOneReplica) {
  EXPECT_EQ(plan_full_job(create_layout(1, 3, 1)).state, JobState::active);
  EXPECT_EQ(plan_full_job(create_layout(1, 3, 2)).state, JobState::under_replicated);
}

TEST(Planner, BackupsAreEvenAndSpreadOverABoundedNumberOfPeers) {
  for (const uint32_t nodes_per_host : {1, 2, 4}) {
    for (const uint32_t ranks_per_node : {1, 4, 32}) {
      const Configuration initial =
          plan_full_job(create_layout(32, 32 * ranks_per_node, 2, 0, nodes_per_host));
      EXPECT_THAT(count_backups(initial), Each(Pair(testing::_, ranks_per_node)));
      std::map<NodeId, std::set<NodeId>> peers;
      for (uint32_t rank = 0; rank < initial.get_worker_count(); ++rank) {
        peers[initial.shards[rank].replicas[0].node].insert(initial.shards[rank].replicas[1].node);
      }
      const size_t expected_count = std::min<size_t>(ranks_per_node, kMaxBackupPeerCount);
      EXPECT_THAT(peers, Each(Pair(testing::_, testing::SizeIs(expected_count))));
    }
  }
}

TEST(Planner, CopiesAfterAFailureHaveDifferentDestinations) {
  const JobLayout layout = create_layout(16, 64);
  for (const bool can_move_ranks : {false, true}) {
    const Configuration next =
        plan_change(layout, plan_full_job(layout), {{NodeId{5}}, {}, {}, can_move_ranks}).value();
    const NodeCounts copies =
        count_replicas(next, [](size_t, const Replica& replica) { return !replica.is_in_sync; });
    EXPECT_EQ(copies.size(), 8);
    EXPECT_EQ(get_max_count(copies), 1);
    EXPECT_EQ(get_max_count(count_ranks(next)), 5);
  }
}

TEST(Planner, SpareReplacesAFailedNodeWhichThenStaysEmpty) {
  const JobLayout layout = create_layout(9, 32, 2, 1);
  const Configuration initial = plan_full_job(layout);
  const Configuration replaced = apply_change(layout, initial, {{NodeId{2}}, {}, {}, true});
  std::vector<uint32_t> expected_primaries = get_primaries(initial);
  std::replace(expected_primaries.begin(), expected_primaries.end(), 2, 8);
  EXPECT_EQ(get_primaries(replaced), expected_primaries);
  EXPECT_THAT(count_backups(replaced), Each(Pair(testing::_, 4)));
  EXPECT_EQ(plan_change(layout, replaced, {{}, {{NodeId{2}, 2}}, {}, true})->shards,
            replaced.shards);
}

TEST(Planner, JoiningNodeTakesNothingIfRanksCannotMoveAndNoBackupIsMissing) {
  const JobLayout layout = create_layout(4, 16);
  const Configuration reduced = apply_change(layout, plan_full_job(layout), {{NodeId{2}}});
  EXPECT_EQ(plan_change(layout, reduced, {{}, {{NodeId{2}, 2}}})->shards, reduced.shards);
}

TEST(Planner, RefusesToLoseTheLastInSyncReplica) {
  const JobLayout layout = create_layout(4, 4);
  const Configuration initial = plan_full_job(layout);
  EXPECT_EQ(plan_change(layout, initial, {{NodeId{1}, NodeId{2}}}), std::nullopt);
  const Configuration copying = plan_change(layout, initial, {{NodeId{1}}}).value();
  EXPECT_EQ(plan_change(layout, copying, {{NodeId{2}}}), std::nullopt);
  EXPECT_EQ(plan_change(layout, copying, {{}, {{NodeId{2}, 2}}}), std::nullopt);
}

TEST(Planner, RejoinedNodeRestoresTheBalanceOfAThousandNodes) {
  const JobLayout layout = create_layout(1000, 4000);
  const Configuration initial = plan_full_job(layout);
  const Configuration reduced = apply_change(layout, initial, {{NodeId{500}}, {}, {}, true});
  const Configuration restored = apply_change(layout, reduced, {{}, {{NodeId{500}, 2}}, {}, true});
  EXPECT_EQ(get_primaries(restored), get_primaries(initial));
  EXPECT_THAT(count_backups(restored), Each(Pair(testing::_, 4)));
}

void verify_replicas(const JobLayout& layout, const Configuration& configuration) {
  const Topology topology(layout, configuration.members);
  EXPECT_EQ(configuration.state == JobState::under_replicated, topology.is_under_replicated());
  for (const ShardPlacement& shard : configuration.shards) {
    std::set<NodeId> nodes;
    std::set<uint32_t> machines;
    for (const Replica& replica : shard.replicas) {
      EXPECT_TRUE(nodes.insert(replica.node).second);
      EXPECT_THAT(topology.get_nodes(), testing::Contains(replica.node));
      machines.insert(topology.get_machine(replica.node));
    }
    EXPECT_TRUE(shard.replicas.front().is_in_sync);
    EXPECT_GE(machines.size(), topology.get_copy_count());
    if (!configuration.has_joining_replicas()) {
      EXPECT_EQ(nodes.size(), topology.get_copy_count());
    }
  }
}

// A replica is in-sync only if the same incarnation was, or has just completed its copy.
void verify_step(const Configuration& previous, const Configuration& next, bool has_copied) {
  EXPECT_EQ(next.epoch, get_next(previous.epoch));
  std::set<NodeId> surviving_nodes;
  for (const Member& member : previous.members) {
    if (next.has_member(member)) surviving_nodes.insert(member.node);
  }
  for (size_t index = 0; index < next.shards.size(); ++index) {
    const ShardPlacement& before = previous.shards[index];
    const ShardPlacement& after = next.shards[index];
    for (const Replica& replica : after.replicas) {
      if (!replica.is_in_sync) continue;
      EXPECT_TRUE(surviving_nodes.contains(replica.node));
      EXPECT_THAT(before.replicas,
                  testing::Contains(testing::AnyOf(replica, Replica{replica.node, !has_copied})));
    }
    const bool has_new_primary = before.replicas[0].node != after.replicas[0].node;
    EXPECT_EQ(after.incarnation, before.incarnation + (has_new_primary ? 1 : 0));
  }
}

void verify_balance(const JobLayout& layout, const Configuration& configuration) {
  const size_t node_count =
      std::min(configuration.members.size(), layout.host_indices.size() - layout.spare_count);
  EXPECT_LE(get_max_count(count_ranks(configuration)),
            (layout.worker_count + node_count - 1) / node_count);
  const Configuration next = plan_change(layout, configuration, {.can_move_ranks = true}).value();
  EXPECT_EQ(next.shards, configuration.shards) << "the placement has not converged";
}

void run_random_changes(uint64_t seed) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  std::mt19937_64 random(seed);
  const uint32_t node_count = 1 + random() % 12;
  const JobLayout layout{create_layout(node_count, 1 + seed % 37, 1 + seed % 3,
                                       seed % 5 % node_count, 1 + random() % node_count)};
  Configuration current = plan_full_job(layout);
  verify_replicas(layout, current);
  for (uint64_t step = 0; step < 20; ++step) {
    MembershipChange change{.can_move_ranks = random() % 4 != 0};
    const NodeId node{static_cast<uint32_t>(random() % node_count)};
    if (random() % 2 == 0) {
      change.joining_members = {{node, step + 2}};
    } else {
      change.evicted_nodes = {node};
    }
    const std::optional<Configuration> next = plan_change(layout, current, change);
    if (!next) continue;
    verify_replicas(layout, *next);
    verify_step(current, *next, false);
    current = *next;
    if (!current.has_joining_replicas() || random() % 4 == 0) continue;
    const bool can_move_ranks = random() % 4 != 0;
    current = plan_completed_copies(layout, *next, can_move_ranks);
    EXPECT_FALSE(current.has_joining_replicas());
    verify_replicas(layout, current);
    verify_step(*next, current, true);
    if (!can_move_ranks) {
      EXPECT_EQ(get_primaries(current), get_primaries(*next));
    } else if (change.can_move_ranks) {
      verify_balance(layout, current);
    }
  }
}

TEST(Planner, RandomChangesKeepTheInvariantsAndConverge) {
  for (uint64_t seed = 0; seed < 5000 && !HasFailure(); ++seed) run_random_changes(seed);
}

TEST(Planner, RanksOfALostNodeAreSpreadInProportionToTheRankCounts) {
  JobLayout layout = create_layout(3, 12);
  layout.rank_counts = {2, 4, 6};
  const Configuration initial = plan_full_job(layout);
  EXPECT_THAT(count_ranks(initial), ElementsAre(Pair(0, 2), Pair(1, 4), Pair(2, 6)));
  const Configuration degraded =
      plan_change(layout, initial, {.evicted_nodes = {NodeId{1}}, .can_move_ranks = true})
          .value_or(initial);
  EXPECT_THAT(count_ranks(plan_completed_copies(layout, degraded, true)),
              ElementsAre(Pair(0, 3), Pair(2, 9)));
}

}  // namespace
}  // namespace tidemark
