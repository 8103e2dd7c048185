#include <gmock/gmock.h>

#include "membership/cluster.h"
#include "membership/planning/topology.h"

namespace tidemark::membership {
namespace {

// Each node has its own host, and the racks have consecutive nodes.
JobLayout create_rack_layout(const std::vector<uint32_t>& rack_sizes, uint32_t ranks_per_node,
                             uint32_t replica_count = 2, uint32_t spare_count = 0) {
  std::vector<uint32_t> domains;
  for (uint32_t rack = 0; rack < rack_sizes.size(); ++rack)
    domains.insert(domains.end(), rack_sizes[rack], rack);
  const auto node_count = static_cast<uint32_t>(domains.size());
  JobLayout layout = create_layout(node_count, (node_count - spare_count) * ranks_per_node,
                                   replica_count, spare_count, 1);
  layout.domain_indices = std::move(domains);
  return layout;
}

Configuration plan_job(const JobLayout& layout) {
  std::vector<Member> members(layout.host_indices.size());
  for (uint32_t index = 0; index < members.size(); ++index) members[index] = {NodeId{index}, 1};
  return plan_initial_configuration(layout, members);
}

std::set<uint32_t> list_rack_nodes(const JobLayout& layout, uint32_t rack) {
  std::set<uint32_t> nodes;
  for (uint32_t index = 0; index < layout.domain_indices.size(); ++index) {
    if (layout.domain_indices[index] == rack) nodes.insert(index);
  }
  return nodes;
}

size_t count_confined_shards(const JobLayout& layout, const Configuration& configuration) {
  return std::ranges::count_if(configuration.shards, [&](const ShardPlacement& shard) {
    std::set<uint32_t> racks;
    for (const Replica& replica : shard.replicas) {
      if (replica.is_in_sync) racks.insert(layout.domain_indices[to_index(replica.node)]);
    }
    return racks.size() == 1;
  });
}

ShardLoad find_max_load(const JobLayout& layout, const Configuration& configuration) {
  const std::vector<ShardLoad> loads = count_loads(layout, configuration);
  return {std::ranges::max(loads, {}, &ShardLoad::rank_count).rank_count,
          std::ranges::max(loads, {}, &ShardLoad::shard_count).shard_count};
}

TEST(DomainPlacement, EveryShardSpansTwoRacksAndBackupsAreBalanced) {
  for (const std::vector<uint32_t>& sizes : std::vector<std::vector<uint32_t>>{
           {1, 1, 1}, {2, 2}, {3, 3, 3}, {4, 3, 3}, {8, 4, 4}, {16, 16, 2}, {16, 16, 16, 16}}) {
    for (const uint32_t ranks_per_node : {1, 4, 20}) {
      for (const uint32_t replica_count : {2, 3}) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(sizes, ranks_per_node, replica_count)));
        const JobLayout layout = create_rack_layout(sizes, ranks_per_node, replica_count);
        const Configuration configuration = plan_job(layout);
        EXPECT_EQ(count_confined_shards(layout, configuration), 0);
        EXPECT_LE(find_max_load(layout, configuration).shard_count,
                  ranks_per_node * replica_count + 1);
      }
    }
  }
}

TEST(DomainPlacement, RanksOfLostRackSpreadOverAllOtherRacks) {
  const JobLayout layout = create_rack_layout({16, 16, 16, 16}, 4);
  for (uint32_t rack = 0; rack < 4; ++rack) {
    MembershipChange change;
    for (const uint32_t index : list_rack_nodes(layout, rack))
      change.evicted_nodes.push_back(NodeId{index});
    // 256 ranks on 48 nodes.
    EXPECT_EQ(
        find_max_load(layout, plan_change(layout, plan_job(layout), change).value()).rank_count, 6);
  }
}

TEST(DomainPlacement, DominantRackFallsBackToHosts) {
  JobLayout layout = create_rack_layout({62, 2}, 4);
  const Configuration configuration = plan_job(layout);
  layout.domain_indices.clear();
  EXPECT_EQ(configuration, plan_job(layout));
}

TEST(DomainPlacement, UnbalancedSurvivorsFallBackToHosts) {
  const JobLayout layout = create_rack_layout({16, 16, 2}, 4);
  MembershipChange change;
  for (const uint32_t index : list_rack_nodes(layout, 0))
    change.evicted_nodes.push_back(NodeId{index});
  const Configuration recovering = plan_change(layout, plan_job(layout), change).value();
  // The mean is 15.1. Backups outside their racks would give each of the last two nodes over 60.
  EXPECT_LE(find_max_load(layout, plan_completed_copies(layout, recovering, false)).shard_count,
            18);
}

// Any change keeps two racks for each shard, also if its moves are cancelled.
TEST(DomainPlacement, RandomChangesKeepEveryShardInTwoRacks) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    JobLayout layout = create_rack_layout({4, 4, 4}, 1 + seed % 3, 2 + seed % 2, seed % 5 / 3);
    layout.prepares_moves = true;
    Configuration configuration = plan_job(layout);
    for (uint64_t incarnation = 2; incarnation < 22; ++incarnation) {
      const NodeId node{static_cast<uint32_t>(random() % 12)};
      MembershipChange change{.can_move_ranks = random() % 2 == 0};
      if (std::ranges::count(configuration.members, node, &Member::node) == 0) {
        change.joining_members = {{node, incarnation}};
      } else if (configuration.members.size() > 8) {
        change.evicted_nodes = {node};
      }
      configuration =
          plan_completed_copies(layout, plan_change(layout, configuration, change).value(),
                                change.can_move_ranks && random() % 2 == 0);
      ASSERT_EQ(count_confined_shards(layout, configuration), 0);
    }
  }
}

TEST(DomainPlacement, SparesKeepEveryShardInTwoRacks) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    JobLayout layout = create_layout(7, 4 * (1 + seed % 2), 2, 3, 1);
    layout.prepares_moves = true;
    layout.domain_indices = {0, 0, 1, 2, 0, 1, 2};
    std::shuffle(layout.domain_indices.begin() + 4, layout.domain_indices.end(), random);
    Configuration configuration = plan_job(layout);
    for (int loss_count = 0; loss_count < 2; ++loss_count) {
      const NodeId node = configuration.members[random() % configuration.members.size()].node;
      if (random() % 2 == 0) {
        configuration = plan_completed_copies(
            layout, plan_withdrawal(layout, configuration, {node}), true, {node});
      } else {
        for (const MembershipChange& change :
             {MembershipChange{.evicted_nodes = {node}}, {.can_move_ranks = true}}) {
          configuration = plan_completed_copies(
              layout, plan_change(layout, configuration, change).value(), change.can_move_ranks);
          ASSERT_EQ(count_confined_shards(layout, configuration), 0);
        }
      }
      ASSERT_EQ(count_confined_shards(layout, configuration), 0);
    }
  }
}

TEST(DomainPlacement, LossThatLeavesOneDominantRackIsReported) {
  Cluster cluster({.layout = create_rack_layout({4, 1, 1}, 1)});
  cluster.start_job();
  cluster.kill_node(5);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_warnings(),
              testing::Contains(testing::HasSubstr("all copies in one failure domain")));
}

class DomainFailure : public testing::TestWithParam<uint64_t> {
 protected:
  void start_job(const JobLayout& layout) {
    layout_ = layout;
    layout_.prepares_moves = true;
    cluster_.emplace(ClusterOptions{.layout = layout_, .seed = GetParam()}).start_job();
    cluster_->run_for(3s);
  }

  void expect_recovery_without(const std::set<uint32_t>& nodes) {
    ASSERT_TRUE(cluster_->run_until(
        [&] {
          return cluster_->get_absent_nodes() == nodes &&
                 !cluster_->get_configuration().is_transitional();
        },
        30s))
        << cluster_->get_configuration().reason;
    EXPECT_EQ(cluster_->get_configuration().state, JobState::active);
    EXPECT_EQ(count_confined_shards(layout_, cluster_->get_configuration()), 0);
  }

  JobLayout layout_;
  std::optional<Cluster> cluster_;
};

TEST_P(DomainFailure, JobSurvivesLostRackAndThenAnotherNode) {
  // The second layout is a large job, whose nodes monitor only a few peers.
  for (const uint32_t rack_size : {3, 16}) {
    start_job(create_rack_layout({rack_size, rack_size, rack_size}, 2));
    const uint32_t rack = GetParam() % 3;
    std::set<uint32_t> lost_nodes = list_rack_nodes(layout_, rack);
    for (const uint32_t index : lost_nodes) cluster_->destroy_node(index);
    expect_recovery_without(lost_nodes);
    const uint32_t next_node = *list_rack_nodes(layout_, (rack + 1) % 3).begin();
    cluster_->destroy_node(next_node);
    lost_nodes.insert(next_node);
    expect_recovery_without(lost_nodes);
  }
}

TEST_P(DomainFailure, EachRackIsCutOffAndReturnsInTurn) {
  start_job(create_rack_layout({3, 3, 3}, 2, 2 + GetParam() % 2));
  for (uint32_t rack = 0; rack < 3; ++rack) {
    const std::set<uint32_t> nodes = list_rack_nodes(layout_, rack);
    cluster_->isolate_nodes(nodes);
    expect_recovery_without(nodes);
    cluster_->heal_links();
    expect_recovery_without({});
    cluster_->run_for(10s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DomainFailure, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace tidemark::membership
