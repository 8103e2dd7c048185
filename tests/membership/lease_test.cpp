#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

class LeaseTest : public testing::TestWithParam<uint64_t> {
 protected:
  Cluster& start_job(uint32_t node_count, uint32_t replica_count = 2) {
    cluster_.emplace(ClusterOptions{.layout = create_layout(node_count, node_count, replica_count),
                                    .seed = GetParam(),
                                    .rejoins = false});
    cluster_->start_job();
    node_count_ = node_count;
    return *cluster_;
  }

  bool has_lease(uint32_t index) { return cluster_->has_lease(index); }

  uint32_t count_leases() {
    uint32_t count = 0;
    for (uint32_t index = 0; index < node_count_; ++index) count += has_lease(index) ? 1 : 0;
    return count;
  }

  // Expects that no node ever has a lease while the newest configuration lacks it.
  void expect_fenced_evictions(uint32_t eviction_count) {
    EXPECT_FALSE(cluster_->run_until(
        [&] {
          return std::ranges::any_of(cluster_->get_absent_nodes(),
                                     [&](uint32_t index) { return has_lease(index); });
        },
        15s));
    EXPECT_EQ(cluster_->get_absent_nodes().size(), eviction_count);
    EXPECT_EQ(count_leases(), node_count_ - eviction_count);
  }

  void isolate_from_nodes_and_store(const std::set<uint32_t>& indices) {
    for (const uint32_t index : indices) cluster_->disconnect_store(index);
    cluster_->isolate_nodes(indices);
  }

 private:
  std::optional<Cluster> cluster_;
  uint32_t node_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LeaseTest, testing::Range<uint64_t>(0, 8));

// Of every `period` consecutive nodes, only one has the store, and a copy of each of their shards.
TEST_P(LeaseTest, ExpiresInAPartitionBeforeTheEviction) {
  for (const auto& [node_count, period] :
       {std::pair(2U, 2U), {3, 3}, {4, 2}, {8, 2}, {9, 3}, {16, 2}, {64, 2}}) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes, period " << period);
    start_job(node_count, period);
    std::set<uint32_t> indices;
    for (uint32_t index = 0; index < node_count; ++index) {
      if (index % period != 0) indices.insert(index);
    }
    isolate_from_nodes_and_store(indices);
    expect_fenced_evictions(indices.size());
  }
}

TEST_P(LeaseTest, ExpiresInANearlyEvenPartitionBeforeTheEviction) {
  std::mt19937_64 random(GetParam());
  for (const uint32_t node_count : {5, 11, 19, 31}) {
    start_job(node_count, 4);
    // Runs of up to three nodes, so that the other side has a copy of every shard.
    std::set<uint32_t> indices;
    for (uint32_t index = 1; index < node_count; index += 1 + random() % 3) {
      for (uint32_t count = 1 + random() % 3; count > 0 && index < node_count; --count)
        indices.insert(index++);
    }
    isolate_from_nodes_and_store(indices);
    expect_fenced_evictions(indices.size());
  }
}

TEST_P(LeaseTest, IsNotRenewedBetweenTwoPausesWhileTheEvictionIsPending) {
  for (Duration pause = 1900ms; pause < 2200ms; pause += 20ms) {
    Cluster& cluster = start_job(3);
    cluster.pause_node(1, pause);
    cluster.run_for(pause + 8ms);
    cluster.pause_node(1, 500ms);
    EXPECT_FALSE(cluster.run_until(
        [&] { return cluster.get_absent_nodes().contains(1) && has_lease(1); }, 3s));
    EXPECT_EQ(count_leases(), 3 - cluster.get_absent_nodes().size());
  }
}

TEST_P(LeaseTest, ExpiresAtAFailedLinkBeforeTheEviction) {
  for (const uint32_t peer : {3, 5}) {
    Cluster& cluster = start_job(8);
    cluster.require_link(2, peer);
    cluster.block_link(2, peer);
    expect_fenced_evictions(1);
  }
}

TEST_P(LeaseTest, SurvivorsOfAFailureKeepTheirLeases) {
  for (const uint32_t node_count : {3, 16}) {
    Cluster& cluster = start_job(node_count);
    cluster.destroy_node(1);
    EXPECT_FALSE(cluster.run_until([&] { return count_leases() < node_count - 1; }, 10s));
  }
}

TEST_P(LeaseTest, NodesThatWereEvictedTogetherDoNotRenewEachOther) {
  Cluster& cluster = start_job(9, 4);
  for (const uint32_t index : {6, 7, 8}) cluster.pause_node(index, 6s);
  isolate_from_nodes_and_store({6, 7, 8});
  cluster.run_for(6001ms);
  expect_fenced_evictions(3);
}

TEST_P(LeaseTest, IsRenewedAtOnceAfterAPauseWithoutAnEviction) {
  Cluster& cluster = start_job(5);
  for (uint32_t index = 0; index < 5; ++index) cluster.pause_node(index, 60s);
  cluster.run_for(60s + 50ms);
  EXPECT_EQ(count_leases(), 5);
  cluster.pause_node(2, 1500ms);
  cluster.run_for(1550ms);
  EXPECT_FALSE(cluster.run_until([&] { return count_leases() < 5; }, 5s));
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
}

TEST_P(LeaseTest, IsExtendedForTheExitOfAMemberThatWasPausedAtTheEnd) {
  for (const uint32_t paused_index : {0, 2}) {
    Cluster& cluster = start_job(3);
    cluster.pause_node(paused_index, 1100ms);
    cluster.get_machine(1).end_job({130, "interrupted"});
    cluster.run_for(3s);
    for (uint32_t index = 0; index < 3; ++index) {
      EXPECT_GT(cluster.get_history(index).remaining_lease_at_result, 1min) << "node " << index;
    }
  }
}

TEST_P(LeaseTest, IsExtendedForTheExitOfAnInterruptedNodeWhosePeersArePaused) {
  Cluster& cluster = start_job(3);
  for (const uint32_t paused_index : {0, 2}) cluster.pause_node(paused_index, 12s);
  cluster.run_for(5s);
  cluster.get_machine(1).end_job({130, "interrupted"});
  cluster.run_for(10s);
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_GT(cluster.get_history(index).remaining_lease_at_result, 1min) << "node " << index;
  }
}

TEST_P(LeaseTest, IsNotExtendedForANodeThatHasMissedItsEviction) {
  Cluster& cluster = start_job(3);
  cluster.pause_node(2, 4s);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_absent_nodes().empty(); }, 3s));
  cluster.get_machine(1).end_job({130, "interrupted"});
  cluster.run_for(5s);
  EXPECT_LE(cluster.get_history(2).remaining_lease_at_result, 0s);
}

TEST_P(LeaseTest, IsNotExtendedForTheUnrecordedExitOfAMinority) {
  Cluster& cluster = start_job(5, 5);
  cluster.destroy_node(0);
  cluster.destroy_node(1);
  isolate_from_nodes_and_store({4});
  cluster.run_for(5s);
  ASSERT_EQ(count_leases(), 0);
  for (const uint32_t index : {3, 4}) cluster.get_machine(index).end_job({1, "unavailable"});
  EXPECT_FALSE(cluster.run_until([&] { return has_lease(4); }, 10s));
  ASSERT_FALSE(cluster.is_running(4));
  EXPECT_LE(cluster.get_history(4).remaining_lease_at_result, 0s);
  EXPECT_EQ(cluster.get_history(3).remaining_lease_at_result > 0s,
            cluster.get_configuration().state == JobState::ended);
}

TEST_P(LeaseTest, IsNotExtendedForTheExitOfOneOfTwoMembersThatHasMissedItsEviction) {
  Cluster& cluster = start_job(2);
  isolate_from_nodes_and_store({1});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_absent_nodes().contains(1); }, 15s));
  cluster.get_machine(1).end_job({1, "unavailable"});
  EXPECT_FALSE(cluster.run_until([&] { return has_lease(1); }, 10s));
  ASSERT_FALSE(cluster.is_running(1));
  EXPECT_LE(cluster.get_history(1).remaining_lease_at_result, 0s);
}

TEST_P(LeaseTest, ExpiredLeaseIsExtendedOnceTheStoreHasRecordedTheFailure) {
  Cluster& cluster = start_job(7);
  for (const uint32_t index : {0, 1, 3}) cluster.destroy_node(index);
  cluster.run_for(10s);
  ASSERT_FALSE(has_lease(2));
  cluster.get_machine(2).end_job({1, "unavailable"});
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_running(2); }, 10s));
  EXPECT_EQ(cluster.get_configuration().state, JobState::ended);
  EXPECT_GT(cluster.get_history(2).remaining_lease_at_result, 1min);
  EXPECT_TRUE(cluster.get_history(2).is_end_final);
}

TEST_P(LeaseTest, ExitOfAMinorityWithALeaseIsNotFinal) {
  Cluster& cluster = start_job(5);
  isolate_from_nodes_and_store({0, 1});
  cluster.run_for(10s);
  ASSERT_TRUE(has_lease(0));
  cluster.get_machine(0).end_job({1, "unavailable"});
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_running(0); }, 10s));
  EXPECT_FALSE(cluster.get_history(0).is_end_final);
}

TEST_P(LeaseTest, UnrecordedEndIsFinalOnceAQuorumHasAdoptedIt) {
  Cluster& cluster = start_job(3);
  cluster.set_store_state(StoreState::hung);
  cluster.get_machine(1).end_job({1, "unavailable"});
  cluster.run_for(10s);
  for (uint32_t index = 0; index < 3; ++index)
    EXPECT_TRUE(cluster.get_history(index).is_end_final) << "node " << index;
}

}  // namespace
}  // namespace tidemark::membership
