#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

// The failure timeout of 2 s, plus the time allowed for the eviction.
constexpr Duration kEvictionBound = 2200ms;

// Each scenario runs with several seeds, which vary the phases of ticks and the latencies.
class Failure : public testing::TestWithParam<uint64_t> {
 protected:
  Cluster& start_job(ClusterOptions options) {
    options.seed = GetParam();
    cluster_.emplace(std::move(options)).start_job();
    return *cluster_;
  }

  void wait_for_eviction(Duration timeout) {
    ASSERT_TRUE(
        cluster_->run_until([&] { return !cluster_->get_absent_nodes().empty(); }, timeout));
  }

  // Expects that exactly `nodes` are evicted within `bound`, in one epoch, and then no others.
  void expect_eviction(const std::set<uint32_t>& nodes, Duration bound = kEvictionBound) {
    const size_t record_count = cluster_->get_records().size();
    wait_for_eviction(bound);
    EXPECT_EQ(cluster_->get_absent_nodes(), nodes) << cluster_->get_configuration().reason;
    cluster_->run_for(15s);
    EXPECT_EQ(cluster_->get_absent_nodes(), nodes);
    // The suspension, the eviction and the completion of the copies.
    EXPECT_LE(cluster_->get_records().size(), record_count + 3);
  }

  void expect_no_change(Duration duration) {
    const size_t record_count = cluster_->get_records().size();
    cluster_->run_for(duration);
    EXPECT_EQ(cluster_->get_records().size(), record_count) << cluster_->get_configuration().reason;
  }

  void expect_settled(Duration timeout) {
    EXPECT_TRUE(cluster_->run_until([&] { return cluster_->is_settled(); }, timeout));
  }

 private:
  std::optional<Cluster> cluster_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Failure, testing::Range<uint64_t>(0, 4));

TEST_P(Failure, SilentNodeIsEvictedAfterTheTimeoutAndLoggedOnce) {
  for (const uint32_t index : {0, 1, 5}) {
    Cluster& cluster = start_job({create_layout(6, 12)});
    cluster.destroy_node(index);
    expect_no_change(1900ms);
    expect_eviction({index}, kEvictionBound - 1900ms);
    EXPECT_THAT(cluster.get_warnings(),
                ElementsAre(HasSubstr("epoch 2: suspended commits: node " + std::to_string(index)),
                            HasSubstr("epoch 3: evicted node " + std::to_string(index)),
                            HasSubstr("epoch 4: all shard copies are complete")));
  }
}

TEST_P(Failure, ExitedNodeIsEvictedWithoutTheTimeout) {
  start_job({.layout = create_layout(6, 12), .failure_timeout = 30s}).kill_node(0);
  expect_eviction({0}, 200ms);
}

TEST_P(Failure, SimultaneousFailuresShareAnEpoch) {
  Cluster& cluster = start_job({create_layout(30, 30)});
  for (const uint32_t index : {0, 10, 20}) cluster.destroy_node(index);
  expect_eviction({0, 10, 20});
}

TEST_P(Failure, AllNodesOfAHostAreEvictedWithinTwoTimeouts) {
  Cluster& cluster = start_job({create_layout(32, 64, 2, 0, 8)});
  for (uint32_t index = 8; index < 16; ++index) cluster.destroy_node(index);
  expect_settled(4s);
}

TEST_P(Failure, DefaultTimeoutFollowsTheWorkers) {
  start_job({.layout = create_layout(30, 4, 2, 26), .failure_timeout = {}}).destroy_node(27);
  expect_eviction({27});

  Cluster& cluster = start_job({.layout = create_layout(4, 4), .failure_timeout = {}});
  cluster.get_machine(3).report_worker_mode(false);
  cluster.destroy_node(1);
  expect_no_change(29s);
  expect_eviction({1}, 1200ms);
}

TEST_P(Failure, ShortPausesEvictNobody) {
  Cluster& cluster = start_job({create_layout(5, 5)});
  for (uint32_t round = 0; round < 10; ++round) {
    cluster.pause_node(round % 5, 1800ms);
    expect_no_change(1900ms);
  }
}

TEST_P(Failure, StarvedNodesAccuseNobody) {
  Cluster& cluster = start_job({create_layout(5, 5)});
  for (uint32_t round = 0; round < 10; ++round) {
    for (uint32_t index = 0; index < 5; ++index) cluster.pause_node(index, 10s + index * 200ms);
    expect_no_change(10900ms);
  }
}

TEST_P(Failure, CongestedLinkIsToleratedButNotForever) {
  Cluster& cluster = start_job({.layout = create_layout(5, 5), .rejoins = false});
  cluster.set_congestion(1, 3, true);
  expect_no_change(8s);
  cluster.set_congestion(1, 3, false);
  expect_no_change(5s);
  cluster.set_congestion(1, 3, true);
  expect_eviction({3}, 11s);
}

TEST_P(Failure, NodeThatReceivesNoLargePacketsIsEvictedUntilItDoes) {
  Cluster& cluster = start_job({create_layout(5, 5)});
  cluster.limit_datagram_size(0, 1500);
  for (const uint32_t source : {1, 4}) cluster.set_congestion(source, 0, true);
  expect_eviction({0}, 11s);
  cluster.limit_datagram_size(0, SIZE_MAX);
  for (const uint32_t source : {1, 4}) cluster.set_congestion(source, 0, false);
  expect_settled(3s);
}

TEST_P(Failure, NodeThatLosesLargePacketsIsEvictedWithOnlyOneStalledLink) {
  for (const bool is_sender : {false, true}) {
    Cluster& cluster = start_job({create_layout(3, 3)});
    for (const uint32_t peer : {1, 2})
      cluster.drop_large_packets(is_sender ? 0 : peer, is_sender ? peer : 0);
    cluster.set_congestion(is_sender ? 0 : 1, is_sender ? 1 : 0, true);
    expect_eviction({0}, 11s);
    for (const uint32_t index : {0, 1, 2})
      EXPECT_EQ(cluster.get_history(index).resignation_count, index == 0 ? 1 : 0);
  }
}

TEST_P(Failure, BackPressureOfABusyNodeIsNoCongestion) {
  Cluster& cluster = start_job({.layout = create_layout(5, 5), .rejoins = false});
  cluster.get_machine(3).set_protocol_busy(true);
  cluster.set_congestion(1, 3, true);
  expect_no_change(60s);
  cluster.get_machine(3).set_protocol_busy(false);
  expect_no_change(8s);
  expect_eviction({3}, 3s);
}

TEST_P(Failure, PausedNodeLearnsOfItsEvictionAndRegainsItsRanks) {
  Cluster& cluster = start_job({create_layout(4, 16)});
  const Configuration initial = cluster.get_configuration();
  cluster.pause_node(2, 5s);
  cluster.run_for(5100ms);
  EXPECT_EQ(cluster.get_history(2).eviction_count, 1);
  expect_settled(3s);
  for (uint32_t rank = 0; rank < 16; ++rank) {
    EXPECT_EQ(cluster.get_configuration().get_primary(ShardId{rank}),
              initial.get_primary(ShardId{rank}));
  }
}

TEST_P(Failure, IsolatedNodeDefersToTheMajorityAndJoinsOnlyAfterHealing) {
  for (const bool is_rejecting : {false, true}) {
    // Node 0 holds every shard, so that it could evict both others.
    Cluster& cluster = start_job({create_layout(3, 3, 3)});
    cluster.isolate_nodes({0}, is_rejecting);
    expect_eviction({0});
    EXPECT_EQ(cluster.get_history(0).eviction_count, 1);
    EXPECT_THAT(cluster.get_machine(0).get_outage_reason(),
                Optional(HasSubstr("cannot reach nodes 1, 2")));
    cluster.heal_links();
    expect_settled(3s);
  }
}

TEST_P(Failure, IsolatedNodeReportsAFirewallWithoutTrafficToEveryPeer) {
  Cluster& cluster = start_job({create_layout(5, 5, 2, 0, /*nodes_per_host=*/1)});
  cluster.disconnect_store(1);
  cluster.isolate_nodes({1}, /*is_rejecting=*/true);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_machine(1).get_outage_reason(),
              Optional(HasSubstr("a firewall refuses")));
}

TEST_P(Failure, RejectingFirewallForLessThanTheTimeoutEvictsNobody) {
  Cluster& cluster = start_job({create_layout(12, 12, 2, 0, /*nodes_per_host=*/4)});
  cluster.isolate_nodes({4, 5, 6, 7}, /*is_rejecting=*/true);
  expect_no_change(1500ms);
  cluster.heal_links();
  expect_no_change(10s);
}

TEST_P(Failure, CopiesBehindARejectingFirewallAreNotLost) {
  Cluster& cluster = start_job({create_layout(8, 8, 2, 0, /*nodes_per_host=*/1)});
  // Node 6 has no ring neighbour behind the firewall, and so no idle connection through it.
  for (const uint32_t index : {1, 2, 3}) cluster.require_link(6, index);
  cluster.run_for(100ms);
  cluster.isolate_nodes({1, 2, 3}, /*is_rejecting=*/true);
  expect_no_change(100s);
  cluster.heal_links();
  expect_no_change(10s);
  EXPECT_TRUE(cluster.is_settled());
}

TEST_P(Failure, NodeBehindARejectingFirewallIsEvictedAfterItsLease) {
  start_job({create_layout(5, 5, 2, 0, /*nodes_per_host=*/1)})
      .isolate_nodes({1}, /*is_rejecting=*/true);
  expect_eviction({1});
}

TEST_P(Failure, MinorityIsEvictedTogether) {
  start_job({create_layout(7, 7)}).isolate_nodes({0, 2, 4});
  expect_eviction({0, 2, 4});
}

TEST_P(Failure, LastSurvivorActsWhenTheMajorityNeverDoes) {
  Cluster& cluster = start_job({create_layout(3, 3, 3)});
  cluster.destroy_node(0);
  cluster.destroy_node(1);
  expect_no_change(7s);
  EXPECT_THAT(cluster.get_machine(2).get_outage_reason(), Optional(HasSubstr("cannot reach most")));
  expect_eviction({0, 1}, 2s);
}

TEST_P(Failure, OneOfTwoPartitionedNodesContinuesUnderReplicated) {
  Cluster& cluster = start_job({create_layout(2, 2)});
  cluster.isolate_nodes({0});
  cluster.run_for(kEvictionBound);
  ASSERT_EQ(cluster.get_configuration().state, JobState::under_replicated);
  const uint32_t survivor = to_index(cluster.get_configuration().members.at(0).node);
  EXPECT_THAT(cluster.get_machine(survivor).get_outage_reason(), Optional(HasSubstr("too few")));
  cluster.heal_links();
  expect_settled(3s);
  EXPECT_EQ(cluster.get_configuration().state, JobState::active);
}

TEST_P(Failure, OfTwoPartitionedNodesTheOneThatAThirdCanJoinContinues) {
  for (const uint32_t isolated : {0, 2}) {
    for (const Duration delay : {0s, 30s}) {
      Cluster& cluster = start_job({create_layout(3, 3)});
      cluster.kill_node(1);
      expect_settled(1s);
      cluster.isolate_nodes({isolated});
      expect_no_change(delay);
      cluster.start_node(1);
      cluster.run_for(6s);
      EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(isolated));
      EXPECT_EQ(cluster.get_configuration().state, JobState::active);
    }
  }
}

TEST_P(Failure, FailedLinkEvictsItsHigherEnd) {
  for (const auto& [source, destination] : {std::pair(0U, 1U), {1, 0}, {2, 7}, {7, 2}}) {
    Cluster& cluster = start_job({create_layout(12, 12)});
    cluster.require_link(source, destination);
    cluster.block_link(source, destination);
    expect_eviction({std::max(source, destination)});
  }
}

TEST_P(Failure, NodeWithMoreFailedLinksIsEvicted) {
  Cluster& cluster = start_job({create_layout(8, 8)});
  cluster.block_link(0, 1);
  cluster.block_link(7, 0);
  expect_eviction({0});
}

TEST_P(Failure, NodeThatCannotSendOrCannotReceiveIsEvicted) {
  for (const bool can_send : {false, true}) {
    Cluster& cluster = start_job({create_layout(6, 6)});
    for (uint32_t other = 1; other < 6; ++other) {
      cluster.block_link(can_send ? other : 0, can_send ? 0 : other);
    }
    expect_eviction({0});
  }
}

TEST_P(Failure, JobWaitsForEitherCopyOfAShard) {
  Cluster& cluster = start_job({create_layout(6, 6)});
  cluster.pause_node(2, 10s);
  cluster.destroy_node(3);
  expect_no_change(9900ms);
  EXPECT_THAT(cluster.get_machine(1).get_outage_reason(),
              Optional(HasSubstr("no copy of shard 2 (on nodes 2, 3)")));
  expect_eviction({3}, 1s);
  EXPECT_EQ(cluster.get_machine(1).get_outage_reason(), std::nullopt);
}

TEST_P(Failure, PartitionWhoseLinksHealOneByOneEvictsNobody) {
  Cluster& cluster = start_job({create_layout(8, 8)});
  cluster.isolate_nodes({0, 1, 2, 3});
  expect_no_change(8s);
  for (const std::set<uint32_t>& remaining : {std::set<uint32_t>{0, 3}, {3}, {}}) {
    cluster.heal_links();
    cluster.isolate_nodes(remaining);
    expect_no_change(300ms);
  }
  expect_no_change(10s);
}

TEST_P(Failure, NodeThatWasCutOffForJustUnderTheTimeoutEvictsNoHealthyNode) {
  for (const uint32_t node_count : {3, 4, 8}) {
    for (const Duration delay : {300ms, 1200ms}) {
      Cluster& cluster = start_job({create_layout(node_count, node_count)});
      cluster.isolate_nodes({1});
      cluster.run_for(1700ms);
      cluster.heal_links();
      cluster.block_link(2, 1);
      cluster.run_for(delay);
      cluster.heal_links();
      cluster.run_for(10s);
      EXPECT_EQ(cluster.get_history(2).eviction_count, 0) << node_count << " nodes";
      EXPECT_TRUE(cluster.is_settled());
    }
  }
}

TEST_P(Failure, PartitionOrPauseOfJustUnderTheTimeoutEvictsNobody) {
  // The heartbeats of a large job are further apart.
  for (const auto& [node_count, length] : {std::pair(3U, 1900ms), {8, 1900ms}, {40, 1800ms}}) {
    Cluster& cluster = start_job({create_layout(node_count, node_count)});
    for (uint32_t round = 0; round < 9; ++round) {
      const uint32_t index = round % 3;
      round < 6 ? cluster.isolate_nodes({index}) : cluster.pause_node(index, length);
      cluster.run_for(length);
      cluster.heal_links();
      cluster.run_for(3s + round * 11ms);
      ASSERT_EQ(cluster.get_history(index).eviction_count, 0)
          << node_count << " nodes, round " << round;
      ASSERT_TRUE(cluster.is_settled());
    }
  }
}

TEST_P(Failure, LossOfEveryCopyEndsTheJob) {
  for (const bool restarts : {false, true}) {
    Cluster& cluster = start_job({.layout = create_layout(6, 6), .failure_timeout = 30s});
    for (const uint32_t index : {2, 3}) {
      cluster.kill_node(index);
      if (restarts) cluster.start_node(index);
    }
    cluster.run_for(1500ms);
    for (const uint32_t index : {0, 1, 4, 5}) {
      EXPECT_EQ(cluster.get_history(index).result.value().exit_status, 1);
      EXPECT_THAT(cluster.get_history(index).result->reason, HasSubstr("every copy of shard 2"));
    }
  }
}

TEST_P(Failure, StoreOutageDelaysOnlyTheReconfiguration) {
  Cluster& cluster = start_job({create_layout(6, 6)});
  cluster.set_store_state(StoreState::hung);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_machine(2).get_outage_reason(), std::nullopt);
  cluster.destroy_node(3);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_machine(2).get_outage_reason(), Optional(HasSubstr("store")));
  cluster.set_store_state(StoreState::available);
  expect_eviction({3}, 200ms);
}

TEST_P(Failure, JobResumesOnlyWhenItsStoreIsRedundantAgain) {
  Cluster& cluster = start_job({create_layout(6, 6)});
  cluster.set_store_state(StoreState::restoring);
  cluster.kill_node(0);
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(0));
  EXPECT_TRUE(cluster.get_configuration().has_joining_replicas());
  cluster.set_store_state(StoreState::available);
  expect_settled(100ms);
}

TEST_P(Failure, SwapWithUnknownOutcomeIsResolved) {
  Cluster& cluster = start_job({create_layout(6, 6)});
  cluster.set_store_state(StoreState::failing);
  cluster.get_machine(1).report_worker_failure(Rank{1}, 0);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_history(1).configuration->epoch, Epoch{1});
  cluster.set_store_state(StoreState::available);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.is_settled());
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{2});
  EXPECT_EQ(cluster.get_configuration().shards[1].incarnation, 1);
  EXPECT_THAT(cluster.get_warnings(), ElementsAre(HasSubstr("rank 1")));
}

TEST_P(Failure, RelocatedRankRestartsOnItsBackupAndKeepsItsReplicas) {
  Cluster& cluster = start_job({create_layout(6, 6)});
  const std::vector<Replica> replicas = cluster.get_configuration().shards[1].replicas;
  cluster.get_machine(1).report_worker_failure(Rank{1}, 0, /*must_relocate=*/true);
  cluster.run_for(3s);
  const ShardPlacement& placement = cluster.get_configuration().shards[1];
  EXPECT_EQ(placement.incarnation, 1);
  EXPECT_EQ(placement.replicas.at(0), replicas.at(1));
  EXPECT_EQ(placement.replicas.size(), replicas.size());
}

TEST_P(Failure, RequestsBypassNodesWithoutStoreAccess) {
  Cluster& cluster = start_job({create_layout(6, 6)});
  cluster.disconnect_store(0);
  cluster.disconnect_store(3);
  cluster.get_machine(3).report_worker_failure(Rank{3}, 0);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_history(3).configuration->shards[3].incarnation, 1);
}

TEST_P(Failure, FlappingNodeStopsInterruptingTheJob) {
  Cluster& cluster = start_job({create_layout(5, 5)});
  for (int round = 0; round < 40; ++round) {
    cluster.pause_node(2, 3s);
    cluster.run_for(10s);
  }
  EXPECT_LE(cluster.get_history(2).eviction_count, 4);
  expect_settled(10s);
}

TEST_P(Failure, RestartedProcessKeepsItsNodesBackOff) {
  Cluster& cluster = start_job({create_layout(5, 5)});
  for (int round = 0; round < 40; ++round) {
    cluster.start_node(2);
    cluster.run_for(5s);
  }
  EXPECT_LE(cluster.get_records().back().record->evictions.at(NodeId{2}).eviction_count, 4);
}

TEST_P(Failure, RedundancyIsRestoredBeforeRanksMoveToTheSpare) {
  Cluster& cluster = start_job({create_layout(5, 8, 2, 1)});
  const auto count_ranks_on_spare = [&] {
    const std::vector<ShardPlacement>& shards = cluster.get_configuration().shards;
    return std::count_if(shards.begin(), shards.end(), [](const ShardPlacement& shard) {
      return shard.replicas.front().node == NodeId{4};
    });
  };
  cluster.kill_node(1);
  wait_for_eviction(1s);
  EXPECT_TRUE(cluster.get_configuration().is_degraded);
  expect_settled(1s);
  EXPECT_EQ(count_ranks_on_spare(), 0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_records().size() == 5; }, 3s));
  EXPECT_FALSE(cluster.get_configuration().is_degraded);
  expect_settled(1s);
  EXPECT_EQ(count_ranks_on_spare(), 2);
  expect_no_change(10s);
}

TEST_P(Failure, ThirdCopyBlocksTheJobOnlyWhileTheStoreIsRestoring) {
  for (const bool is_restoring : {false, true}) {
    Cluster& cluster = start_job({create_layout(5, 10, 3)});
    if (is_restoring) cluster.set_store_state(StoreState::restoring);
    cluster.kill_node(1);
    wait_for_eviction(1s);
    EXPECT_EQ(cluster.get_configuration().is_degraded, is_restoring);
  }
}

TEST_P(Failure, TheThirdCopyDoesNotWaitForTheCheckpointsOfMovingRanks) {
  JobLayout layout = create_layout(6, 5, 3, 1);
  layout.prepares_moves = true;
  Cluster& cluster = start_job({layout});
  cluster.kill_node(1);
  const auto has_moving_ranks = [&] { return !cluster.get_configuration().moving_ranks.empty(); };
  ASSERT_TRUE(cluster.run_until(has_moving_ranks, 10s));
  EXPECT_FALSE(has_missing_copies(layout, cluster.get_configuration()));
}

TEST_P(Failure, LostSpareBlocksTheJobWhileTheStoreIsRestoring) {
  Cluster& cluster = start_job({create_layout(5, 8, 2, 1)});
  cluster.set_store_state(StoreState::restoring);
  cluster.kill_node(4);
  wait_for_eviction(1s);
  EXPECT_FALSE(cluster.get_configuration().has_joining_replicas());
  expect_no_change(1s);
  EXPECT_TRUE(cluster.get_configuration().is_degraded);
  cluster.set_store_state(StoreState::available);
  expect_settled(1s);
  EXPECT_FALSE(cluster.get_configuration().is_degraded);
}

TEST_P(Failure, SpareTakesOverOnceTheJobIsKnownToBeRestartable) {
  Cluster& cluster = start_job({.layout = create_layout(5, 8, 2, 1), .is_restartable = false});
  cluster.kill_node(1);
  expect_settled(1s);
  expect_no_change(5s);
  cluster.get_machine(3).report_worker_mode(true);
  cluster.run_for(100ms);
  EXPECT_THAT(cluster.get_configuration().reason, HasSubstr("moving ranks"));
  expect_settled(1s);
  expect_no_change(10s);
}

}  // namespace
}  // namespace tidemark::membership
