#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

ClusterOptions create_options(JobLayout layout, uint64_t seed = 1) {
  layout.prepares_moves = true;
  return {std::move(layout), seed};
}

// A request at the node `origin`.
class Drain {
 public:
  Drain(Cluster& cluster, JobLayout layout, uint32_t origin, const std::set<uint32_t>& indices)
      : cluster_(cluster),
        layout_(std::move(layout)),
        origin_(origin),
        request_{.first_epoch = cluster.get_configuration().epoch} {
    for (const uint32_t index : indices) request_.nodes.insert(NodeId{index});
  }

  // An eviction of the origin discards its requests, so each call repeats this one.
  DrainAssessment poll_state() {
    if (!cluster_.is_running(origin_)) return {};
    MembershipMachine& machine = cluster_.get_machine(origin_);
    machine.set_drain_requests({request_});
    return assess_drain(layout_, machine.get_drain_view(), request_);
  }
  [[nodiscard]] bool wait_for_state(DrainState state, Duration timeout = 5s) {
    return cluster_.run_until([&] { return poll_state().state == state; }, timeout);
  }
  [[nodiscard]] bool wait_for_start() {
    return cluster_.run_until(
        [&] {
          poll_state();
          return cluster_.get_records().back().record->withdrawing.has_value();
        },
        5s);
  }

 private:
  Cluster& cluster_;
  JobLayout layout_;
  uint32_t origin_;
  DrainRequest request_;
};

TEST(Drain, QuarterOfTheNodesLeavesInTwoEpochsWithAllCopiesAndStaysOut) {
  for (const uint32_t replica_count : {1, 2, 3}) {
    for (const uint32_t spare_count : {0, 1, 4}) {
      for (const uint32_t origin : {0, 9}) {
        const auto options = create_options(create_layout(16, 24, replica_count, spare_count, 1));
        Cluster cluster(options);
        cluster.start_job();
        ASSERT_TRUE(Drain(cluster, options.layout, origin, {0, 1, 2, 3})
                        .wait_for_state(DrainState::complete));
        cluster.run_for(20s);
        EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(0, 1, 2, 3));
        EXPECT_THAT(cluster.get_warnings(), ElementsAre(HasSubstr("draining nodes 0, 1, 2, 3"),
                                                        HasSubstr("drained nodes 0, 1, 2, 3")));
        for (const InstalledRecord& installed : cluster.get_records()) {
          for (const ShardPlacement& shard : installed.record->configuration.shards)
            EXPECT_EQ(std::ranges::count(shard.replicas, true, &Replica::is_in_sync),
                      replica_count);
        }
      }
    }
  }
}

TEST(Drain, LaterRequestExtendsARunningDrain) {
  const auto options = create_options(create_layout(8, 16));
  Cluster cluster(options);
  cluster.start_job();
  Drain first(cluster, options.layout, 2, {2});
  ASSERT_TRUE(first.wait_for_start());
  ASSERT_TRUE(Drain(cluster, options.layout, 3, {3}).wait_for_state(DrainState::complete));
  EXPECT_THAT(cluster.get_warnings(),
              ElementsAre(HasSubstr("draining node 2"), HasSubstr("draining nodes 2, 3"),
                          HasSubstr("drained nodes 2, 3")));
}

TEST(Drain, IsRefusedIfTheJobWouldLoseACopy) {
  const auto options = create_options(create_layout(6, 6, 2, 0, 2));
  Cluster cluster(options);
  cluster.start_job();
  Drain drain(cluster, options.layout, 0, {2, 3, 4, 5});
  EXPECT_EQ(drain.poll_state().state, DrainState::refused);
  EXPECT_THAT(drain.poll_state().reason, HasSubstr("only 1 of the 2 copies"));
  EXPECT_EQ(Drain(cluster, options.layout, 1, {0, 1, 2, 3, 4, 5}).poll_state().reason,
            "no other node is in the job");
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
}

TEST(Drain, SimultaneousRequestsLeaveMachinesForAllCopies) {
  const auto options = create_options(create_layout(4, 8));
  Cluster cluster(options);
  cluster.start_job();
  std::vector<Drain> drains;
  for (const uint32_t index : {0, 1, 2, 3})
    drains.emplace_back(cluster, options.layout, index, std::set{index}).poll_state();
  cluster.run_for(10s);
  std::map<DrainState, int> counts;
  for (Drain& drain : drains) ++counts[drain.poll_state().state];
  EXPECT_EQ(counts,
            (std::map<DrainState, int>{{DrainState::refused, 2}, {DrainState::complete, 2}}));
}

TEST(Drain, ImmovableRankCancelsOneAttemptWithItsCause) {
  auto options = create_options(create_layout(4, 8));
  options.move_obstacle = "rank 2 has a wrapper";
  Cluster cluster(options);
  cluster.start_job();
  const Configuration initial = cluster.get_configuration();
  for (const size_t record_count : {3, 5}) {
    Drain drain(cluster, options.layout, 3, {1});
    ASSERT_TRUE(drain.wait_for_state(DrainState::refused));
    EXPECT_EQ(drain.poll_state().reason, options.move_obstacle);
    cluster.run_for(60s);
    EXPECT_EQ(cluster.get_records().size(), record_count);
    EXPECT_EQ(cluster.get_configuration().shards, initial.shards);
  }
}

TEST(Drain, TargetWithoutMemoryCancelsIt) {
  auto options = create_options(create_layout(4, 6, 2, 1));
  options.small_nodes = {3};
  Cluster cluster(options);
  cluster.start_job();
  const Configuration initial = cluster.get_configuration();
  Drain drain(cluster, options.layout, 0, {1});
  ASSERT_TRUE(drain.wait_for_state(DrainState::refused));
  EXPECT_EQ(drain.poll_state().reason, "the node lacks the memory");
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_records().size(), 3);
  EXPECT_EQ(cluster.get_configuration().shards, initial.shards);
}

TEST(Drain, SpareWithoutMemoryGetsNoReplicaAfterACrash) {
  for (uint64_t index = 0; index < 80; ++index) {
    SCOPED_TRACE(index);
    const uint64_t seed = index / 2;
    auto options = create_options(create_layout(5, 8, 2, 1, seed % 2 == 0 ? UINT32_MAX : 1), seed);
    options.small_nodes = {4};
    options.have_small_nodes_low_limits = index % 2 == 0;
    Cluster cluster(options);
    cluster.start_job();
    seed / 2 % 2 == 0 ? cluster.kill_node(seed / 4 % 4) : cluster.destroy_node(seed / 4 % 4);
    cluster.run_for(120s);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 5s));
    EXPECT_FALSE(has_missing_copies(options.layout, cluster.get_configuration()));
    EXPECT_FALSE(holds_replicas(cluster.get_configuration(), {NodeId{4}}));
    // The attempts to use the spare become rarer.
    EXPECT_LT(cluster.get_records().size(), 20);
  }
}

TEST(Drain, SpareWithoutMemoryLeavesAJobThatThenHasTwoCopies) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    auto options = create_options(create_layout(4, 3, 3, 1, seed % 2 == 0 ? UINT32_MAX : 1), seed);
    options.small_nodes = {3};
    Cluster cluster(options);
    cluster.start_job();
    cluster.kill_node(seed % 3);
    cluster.run_for(600s);
    EXPECT_THAT(cluster.get_warnings(), testing::Contains(HasSubstr("it lacks the memory")));
    for (const InstalledRecord& installed : cluster.get_records()) {
      const Configuration& configuration = installed.record->configuration;
      EXPECT_EQ(configuration.state, JobState::active);
      for (const ShardPlacement& shard : configuration.shards)
        EXPECT_THAT(shard.replicas, testing::Not(testing::Contains(Replica{NodeId{3}, true})));
    }
    // The spare's attempts to join become rarer.
    EXPECT_LT(cluster.get_records().size(), 60);
  }
}

TEST(Drain, OtherNodesGetTheCopiesThatASmallNodeRefuses) {
  size_t redirection_count = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t replica_count = 2 + seed % 2;
    auto options = create_options(create_layout(8, 6, replica_count, 2, 1), seed);
    options.small_nodes = {6, 7};
    options.small_node_shard_count = replica_count;
    Cluster cluster(options);
    cluster.start_job();
    for (uint32_t index = 0; index < 3; ++index) {
      cluster.kill_node((seed / 2 + index * (1 + seed / 12 % 2)) % 6);
      cluster.run_for(60s);
      ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 120s));
      const Configuration& configuration = cluster.get_configuration();
      EXPECT_FALSE(has_missing_copies(options.layout, configuration));
      for (const uint32_t node : options.small_nodes)
        EXPECT_LE(count_loads(options.layout, configuration)[node].shard_count, replica_count);
    }
    redirection_count += std::ranges::count_if(cluster.get_warnings(), [](const std::string& text) {
      return text.find("other nodes get the missing copies") != std::string::npos;
    });
  }
  EXPECT_GT(redirection_count, 20);
}

TEST(Drain, SmallNodesAcceptTheCopiesThatNoOtherNodeCanTake) {
  size_t repetition_count = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t node_count = 5 + seed % 4;
    auto options =
        create_options(create_layout(node_count, 3 * node_count, 2 + seed / 4 % 2), seed);
    for (uint32_t node = 1; node < node_count; ++node) options.small_nodes.insert(node);
    Cluster cluster(options);
    cluster.start_job();
    cluster.kill_node(seed / 8);
    cluster.run_for(60s);
    EXPECT_EQ(cluster.get_configuration().state, JobState::active);
    EXPECT_FALSE(has_missing_copies(options.layout, cluster.get_configuration()));
    repetition_count += std::ranges::any_of(cluster.get_warnings(), [](const std::string& text) {
      return text.find("all nodes get the missing copies") != std::string::npos;
    });
  }
  EXPECT_GT(repetition_count, 20);
}

// Two nodes would need the memory for 8 replicas each.
TEST(Drain, SimultaneousRequestsLeaveMemoryForAllShards) {
  const auto options = create_options(create_layout(8, 8));
  Cluster cluster(options);
  cluster.start_job();
  std::vector<Drain> drains;
  for (uint32_t index = 0; index < 8; ++index) {
    cluster.get_machine(index).report_load_cost({.available_bytes = 7, .shard_bytes = 1});
    if (index >= 2)
      drains.emplace_back(cluster, options.layout, index, std::set{index}).poll_state();
  }
  ASSERT_TRUE(drains.front().wait_for_start());
  const JobRecord& record = *cluster.get_records().back().record;
  EXPECT_GT(record.withdrawing.value().nodes.size(), 1);
  for (const ShardLoad& load : count_loads(options.layout, record.configuration))
    EXPECT_LE(load.shard_count, 7);
}

TEST(Drain, JobThatIsNotRestartableReleasesOnlyNodesWithoutReplicas) {
  auto options = create_options(create_layout(5, 6, 2, 2));
  options.is_restartable = false;
  Cluster cluster(options);
  cluster.start_job();
  EXPECT_EQ(Drain(cluster, options.layout, 0, {1}).poll_state().state, DrainState::blocked);
  cluster.kill_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 5s));
  EXPECT_TRUE(Drain(cluster, options.layout, 2, {3, 4}).wait_for_state(DrainState::complete));
  EXPECT_EQ(cluster.get_configuration().shards,
            cluster.get_records()[0].record->configuration.shards);
}

TEST(Drain, NodeKeepsItsLeaseWhileTheStoreIsDown) {
  for (const StoreState state : {StoreState::hung, StoreState::delaying_swaps}) {
    const auto options = create_options(create_layout(4, 8));
    Cluster cluster(options);
    cluster.start_job();
    Drain drain(cluster, options.layout, 0, {2});
    ASSERT_TRUE(drain.wait_for_start());
    cluster.run_for(20ms);
    cluster.set_store_state(state);
    EXPECT_FALSE(cluster.run_until([&] { return !cluster.has_lease(2); }, 60s));
    ASSERT_TRUE(cluster.get_records().back().record->withdrawing);
    // The late swap finds the node with a lease, and it never learns of the record.
    cluster.isolate_nodes({2});
    cluster.disconnect_store(2);
    cluster.set_store_state(StoreState::available);
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_absent_nodes().empty(); }, 1s));
    EXPECT_TRUE(cluster.has_lease(2));
    EXPECT_TRUE(drain.wait_for_state(DrainState::complete));
    EXPECT_FALSE(cluster.has_lease(2));
  }
}

TEST(Drain, NewProcessOnADrainedMachineJoins) {
  const auto options = create_options(create_layout(4, 8));
  Cluster cluster(options);
  cluster.start_job();
  ASSERT_TRUE(Drain(cluster, options.layout, 0, {2}).wait_for_state(DrainState::complete));
  cluster.get_machine(0).set_drain_requests({});
  cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 10s));
  EXPECT_THAT(cluster.get_records().back().record->drained_nodes, IsEmpty());
}

TEST(Drain, ProcessThatWaitsToJoinStaysOut) {
  for (const bool was_drained : {false, true}) {
    const auto options = create_options(create_layout(5, 8));
    Cluster cluster(options);
    cluster.start_job();
    if (was_drained) {
      ASSERT_TRUE(Drain(cluster, options.layout, 0, {2}).wait_for_state(DrainState::complete));
      cluster.get_machine(0).set_drain_requests({});
    }
    cluster.kill_node(2);
    cluster.run_for(5s);
    cluster.block_link(2, 3);
    cluster.start_node(2);
    cluster.run_for(5s);
    ASSERT_THAT(cluster.get_absent_nodes(), ElementsAre(2));
    ASSERT_TRUE(Drain(cluster, options.layout, 0, {2}).wait_for_state(DrainState::complete));
    cluster.get_machine(0).set_drain_requests({});
    cluster.heal_links();
    cluster.run_for(60s);
    EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(2)) << was_drained;
  }
}

TEST(Drain, RunningDrainedNodeReturnsIfTheJobLacksAMachine) {
  const auto options = create_options(create_layout(3, 6));
  Cluster cluster(options);
  cluster.start_job();
  Drain drain(cluster, options.layout, 0, {2});
  ASSERT_TRUE(drain.wait_for_state(DrainState::complete));
  cluster.kill_node(1);
  ASSERT_TRUE(drain.wait_for_state(DrainState::refused, 20s));
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(1));
}

// The model fails the test if a record loses a shard, or moves a rank whose node has a lease.
TEST(Drain, CompletesAfterAFaultAtAnyTime) {
  for (uint64_t seed = 0; seed < 240; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto options = create_options(create_layout(8, 14, 2, seed % 2, 1), seed);
    Cluster cluster(options);
    cluster.start_job();
    const uint32_t origin = random() % 8;
    const uint32_t target = (origin + 1 + random() % 7) % 8;
    Drain drain(cluster, options.layout, origin, {0, 1});
    drain.poll_state();
    cluster.run_for(random() % 1500 * 1ms);
    switch (seed / 2 % 5) {
      case 0:
        cluster.kill_node(target);
        break;
      case 1:
        cluster.destroy_node(target);
        break;
      case 2:
        cluster.pause_node(target, random() % 4000 * 1ms);
        break;
      case 3:
        cluster.isolate_nodes({target});
        cluster.run_for(random() % 4000 * 1ms);
        cluster.heal_links();
        break;
      default:
        cluster.set_store_state(StoreState::delaying_swaps);
        cluster.kill_node(target);
        cluster.run_for(random() % 4000 * 1ms);
        cluster.set_store_state(StoreState::available);
    }
    ASSERT_TRUE(drain.wait_for_state(DrainState::complete, 30s));
    cluster.run_for(10s);
    EXPECT_THAT(cluster.get_absent_nodes(), testing::IsSupersetOf({0, 1}));
    EXPECT_FALSE(has_missing_copies(options.layout, cluster.get_configuration()));
  }
}

}  // namespace
}  // namespace tidemark::membership
