// A FIN starts an eviction early, but only proof of an exit skips the wait for the lease.
#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::chrono::seconds kFailureTimeout = 30s;
constexpr Duration kLeaseLength = kFailureTimeout / 2;
constexpr Duration kEvictionTime = 200ms;

// The cluster fails the test at any eviction of a node that has a lease.
class ClosedConnectionTest : public testing::TestWithParam<uint64_t> {
 protected:
  Cluster& start_job(uint32_t node_count, uint32_t nodes_per_host = 1) {
    cluster_.emplace(
        ClusterOptions{.layout = create_layout(node_count, node_count, 2, 0, nodes_per_host),
                       .seed = GetParam(),
                       .failure_timeout = kFailureTimeout,
                       .rejoins = false});
    cluster_->start_job();
    // The seeds cover the interval between two renewals of a lease.
    cluster_->run_for(kLeaseLength + GetParam() * 500ms);
    return *cluster_;
  }

  bool wait_for_eviction(Duration timeout) {
    return cluster_->run_until([&] { return !cluster_->get_absent_nodes().empty(); }, timeout);
  }

  void close_links_of_node(uint32_t index, uint32_t node_count) {
    cluster_->disconnect_store(index);
    for (uint32_t other = 0; other < node_count; ++other) {
      if (other != index) cluster_->close_link(index, other);
    }
  }

 private:
  std::optional<Cluster> cluster_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClosedConnectionTest, testing::Range<uint64_t>(0, 8));

TEST_P(ClosedConnectionTest, RunningNodeIsEvictedAfterItsLease) {
  for (const uint32_t node_count : {3, 8}) {
    Cluster& cluster = start_job(node_count);
    close_links_of_node(1, node_count);
    ASSERT_TRUE(wait_for_eviction(kLeaseLength + kEvictionTime));
    EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(1));
    EXPECT_FALSE(cluster.has_lease(1));
  }
}

TEST_P(ClosedConnectionTest, OneEndOfAClosedLinkIsEvictedAfterItsLease) {
  Cluster& cluster = start_job(8);
  cluster.close_link(2, 3);
  ASSERT_TRUE(wait_for_eviction(kLeaseLength + kEvictionTime));
  cluster.run_for(2 * kFailureTimeout);
  EXPECT_THAT(cluster.get_absent_nodes(), SizeIs(1));
}

TEST_P(ClosedConnectionTest, StoppingNodeIsEvictedAfterItsLease) {
  Cluster& cluster = start_job(3);
  cluster.get_machine(1).report_stop_signal();
  close_links_of_node(1, 3);
  ASSERT_TRUE(wait_for_eviction(kLeaseLength + kEvictionTime));
  EXPECT_FALSE(cluster.has_lease(1));
}

TEST_P(ClosedConnectionTest, LastNodeOfAStoppingJobKeepsItsLease) {
  for (const uint32_t node_count : {5, 24}) {
    Cluster& cluster = start_job(node_count);
    cluster.set_store_state(StoreState::hung);
    for (uint32_t index = 0; index < node_count; ++index)
      cluster.get_machine(index).report_stop_signal();
    cluster.run_for(100ms);
    for (const uint32_t index : {0, 2}) cluster.kill_node(index);
    EXPECT_FALSE(cluster.run_until([&] { return !cluster.has_lease(1); }, kFailureTimeout));
  }
}

TEST_P(ClosedConnectionTest, StoppingPartnersEvictNoNodeThatReliesOnTheirGrants) {
  Cluster& cluster = start_job(5);
  for (const uint32_t index : {0, 1, 2}) cluster.get_machine(index).report_stop_signal();
  cluster.run_for(100ms);
  close_links_of_node(1, 5);
  EXPECT_FALSE(wait_for_eviction(2 * kFailureTimeout));
}

TEST_P(ClosedConnectionTest, LinksThatReopenWithinTheLeaseEvictNobody) {
  Cluster& cluster = start_job(3);
  close_links_of_node(1, 3);
  cluster.run_for(2s);
  cluster.heal_links();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, kFailureTimeout));
  cluster.run_for(2 * kFailureTimeout);
  EXPECT_THAT(cluster.get_absent_nodes(), IsEmpty());
}

TEST_P(ClosedConnectionTest, KilledNodeIsEvictedAtTheEndOfItsLeaseWithoutAnOutage) {
  Cluster& cluster = start_job(6);
  cluster.kill_node(0);
  const Duration kill_time = cluster.get_time();
  const auto has_outage = [&] { return cluster.get_machine(1).get_outage_reason().has_value(); };
  ASSERT_TRUE(cluster.run_until([&] { return has_outage() || !cluster.get_absent_nodes().empty(); },
                                kLeaseLength + kEvictionTime));
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(0));
  EXPECT_THAT(cluster.get_configuration().reason, HasSubstr("its connections have closed"));
  RecordProperty("eviction_ms", static_cast<int>(to_milliseconds(cluster.get_time() - kill_time)));
}

TEST_P(ClosedConnectionTest, IsolatedNodeEndsWithoutALease) {
  Cluster& cluster = start_job(3);
  close_links_of_node(1, 3);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_running(1); }, kFailureTimeout));
  EXPECT_LE(cluster.get_history(1).remaining_lease_at_result, 0s);
}

TEST_P(ClosedConnectionTest, ExpiredLeaseIsNotExtendedWithoutProofThatTheMajorityHasExited) {
  Cluster& cluster = start_job(3);
  cluster.disconnect_store(1);
  cluster.isolate_nodes({1}, /*is_rejecting=*/true);
  ASSERT_TRUE(wait_for_eviction(2 * kFailureTimeout));
  cluster.get_machine(1).end_job({1, "unavailable"});
  EXPECT_FALSE(cluster.run_until([&] { return cluster.has_lease(1); }, kFailureTimeout));
  ASSERT_FALSE(cluster.is_running(1));
  EXPECT_LE(cluster.get_history(1).remaining_lease_at_result, 0s);
}

TEST_P(ClosedConnectionTest, LossOfEveryCopyEndsTheJobAtTheEndOfTheLease) {
  Cluster& cluster = start_job(6);
  for (const uint32_t index : {2, 3}) cluster.kill_node(index);
  cluster.run_for(kLeaseLength + 1s);
  for (const uint32_t index : {0, 1, 4, 5})
    EXPECT_THAT(cluster.get_history(index).result.value().reason,
                HasSubstr("every copy of shard 2"));
}

TEST_P(ClosedConnectionTest, SuccessorEndsTheWaitForTheLease) {
  Cluster& cluster = start_job(6);
  cluster.kill_node(0);
  cluster.run_for(2s);
  cluster.start_node(0);
  // After a stale read of the store, the successor needs another one.
  EXPECT_TRUE(wait_for_eviction(1s + kEvictionTime));
}

TEST_P(ClosedConnectionTest, NodeOfTheSameHostEndsTheWaitForTheLease) {
  start_job(6, 2).kill_node(0);
  EXPECT_TRUE(wait_for_eviction(kEvictionTime));
}

TEST_P(ClosedConnectionTest, RunningNodeOfTheSameHostIsEvictedAfterItsLease) {
  for (const bool has_fin : {false, true}) {
    Cluster& cluster = start_job(4, 4);
    cluster.disconnect_store(1);
    cluster.isolate_nodes({1}, /*is_rejecting=*/true);
    if (has_fin) close_links_of_node(1, 4);
    ASSERT_TRUE(wait_for_eviction(kLeaseLength + kEvictionTime));
    EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(1));
    EXPECT_FALSE(cluster.has_lease(1));
  }
}

TEST_P(ClosedConnectionTest, InterruptedIsolatedNodeEndsWithALeaseThatExpiresBeforeItsEviction) {
  for (const uint32_t node_count : {2, 3, 8}) {
    Cluster& cluster = start_job(node_count);
    cluster.disconnect_store(1);
    cluster.isolate_nodes({1});
    cluster.get_machine(1).report_stop_signal();
    cluster.get_machine(1).end_job({130, "interrupted"});
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_running(1); }, kFailureTimeout));
    const Duration expiry_time =
        cluster.get_time() + cluster.get_history(1).remaining_lease_at_result;
    ASSERT_TRUE(wait_for_eviction(2 * kFailureTimeout));
    EXPECT_LE(to_seconds(expiry_time), to_seconds(cluster.get_time()));
  }
}

TEST_P(ClosedConnectionTest, EndWithoutTheStoreExtendsTheLeasesOfConnectedNodes) {
  for (const uint32_t node_count : {2, 3, 24}) {
    Cluster& cluster = start_job(node_count);
    cluster.set_store_state(StoreState::hung);
    cluster.get_machine(1).end_job({130, "interrupted"});
    cluster.run_for(kLeaseLength);
    for (uint32_t index = 0; index < node_count; ++index)
      EXPECT_GT(cluster.get_history(index).remaining_lease_at_result, 1min) << "node " << index;
  }
}

}  // namespace
}  // namespace tidemark::membership
