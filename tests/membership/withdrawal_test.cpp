#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

void repeat_pauses(Cluster& cluster, const std::set<uint32_t>& indices, Duration length,
                   Duration period, int count) {
  for (int round = 0; round < count; ++round) {
    for (const uint32_t index : indices) cluster.pause_node(index, length);
    cluster.run_for(period);
  }
}

size_t count_ranks(const Configuration& configuration, uint32_t index) {
  return std::count_if(
      configuration.shards.begin(), configuration.shards.end() - 1,
      [&](const ShardPlacement& shard) { return shard.replicas.front().node == NodeId{index}; });
}

void expect_constant_redundancy(const Cluster& cluster, int copy_count) {
  for (const InstalledRecord& installed : cluster.get_records()) {
    for (const ShardPlacement& shard : installed.record->configuration.shards) {
      EXPECT_EQ(std::count_if(shard.replicas.begin(), shard.replicas.end(),
                              [](const Replica& replica) { return replica.is_in_sync; }),
                copy_count);
    }
  }
}

TEST(Withdrawal, SpareReplacesAPausingNodeWithoutLossOfRedundancy) {
  for (const auto& [length, period] :
       {std::pair<Duration, Duration>(1s, 2s), {100ms, 400ms}, {1500ms, 1600ms}, {1s, 9s}}) {
    for (const uint32_t replica_count : {1, 2, 3}) {
      for (const uint32_t index : {0, 2}) {
        Cluster cluster({create_layout(5, 8, replica_count, 1)});
        cluster.start_job();
        repeat_pauses(cluster, {index}, length, period, 40);
        EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(index));
        EXPECT_EQ(count_ranks(cluster.get_configuration(), 4), 2);
        EXPECT_THAT(cluster.get_warnings(),
                    ElementsAre(HasSubstr("paused repeatedly"), HasSubstr("stays out")));
        EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 6s + 3 * period));
        expect_constant_redundancy(cluster, static_cast<int>(replica_count));
      }
    }
  }
}

TEST(Withdrawal, NodeWithoutASpareRegainsItsRanksWhenItIsHealthy) {
  Cluster cluster({create_layout(4, 12)});
  cluster.start_job();
  repeat_pauses(cluster, {1}, 1s, 2s, 20);
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(1));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 7s));
  EXPECT_EQ(count_ranks(cluster.get_configuration(), 1), 3);
  EXPECT_THAT(cluster.get_records(), SizeIs(5));
  expect_constant_redundancy(cluster, 2);
}

TEST(Withdrawal, PausingSpareLeavesInOneEpoch) {
  Cluster cluster({create_layout(5, 8, 2, 1)});
  cluster.start_job();
  repeat_pauses(cluster, {4}, 1s, 2s, 10);
  EXPECT_THAT(cluster.get_warnings(), ElementsAre(HasSubstr("evicted node 4 (paused repeatedly")));
  EXPECT_EQ(cluster.get_configuration().shards,
            cluster.get_records()[0].record->configuration.shards);
}

TEST(Withdrawal, RareCommonOrStarvedPausesMoveNothing) {
  Cluster cluster({create_layout(5, 8, 2, 1)});
  cluster.start_job();
  repeat_pauses(cluster, {1}, 1800ms, 2s, 2);
  repeat_pauses(cluster, {2}, 100ms, 2s, 50);
  repeat_pauses(cluster, {3}, 50ms, 500ms, 2);
  repeat_pauses(cluster, {3}, 1800ms, 2s, 1);
  repeat_pauses(cluster, {0, 1, 2, 3, 4}, 1s, 2s, 30);
  cluster.run_for(10s);
  for (int round = 0; round < 30; ++round) {
    cluster.starve_node(1, 1s);
    cluster.run_for(2s);
  }
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
}

TEST(Withdrawal, NodeStaysIfTheJobCannotRestartRanksOrWouldLoseACopy) {
  for (const ClusterOptions& options :
       {ClusterOptions{.layout = create_layout(5, 8, 2, 1), .is_restartable = false},
        ClusterOptions{create_layout(2, 4)}, ClusterOptions{create_layout(3, 6, 3)}}) {
    Cluster cluster(options);
    cluster.start_job();
    repeat_pauses(cluster, {1}, 1s, 2s, 20);
    EXPECT_THAT(cluster.get_warnings(), IsEmpty());
  }
}

TEST(Withdrawal, NumberOfWithdrawnNodesIsBounded) {
  for (const uint32_t spare_count : {0, 2}) {
    Cluster cluster({create_layout(20, 40, 2, spare_count)});
    cluster.start_job();
    repeat_pauses(cluster, {3, 4, 5, 6}, 1s, 2s, 30);
    EXPECT_THAT(cluster.get_absent_nodes(), SizeIs(std::max(spare_count, 1U)));
    expect_constant_redundancy(cluster, 2);
  }
}

TEST(Withdrawal, PausingNodeReturnsWhenTheJobLacksACopy) {
  Cluster cluster({create_layout(3, 6)});
  cluster.start_job();
  repeat_pauses(cluster, {1}, 1s, 2s, 6);
  ASSERT_THAT(cluster.get_absent_nodes(), ElementsAre(1));
  cluster.kill_node(2);
  repeat_pauses(cluster, {1}, 1s, 2s, 20);
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(2));
  EXPECT_EQ(cluster.get_configuration().state, JobState::active);
}

TEST(Withdrawal, FailureOfTheOtherCopyDuringAWithdrawalLosesNothing) {
  Cluster cluster({create_layout(6, 5, 2, 1)});
  cluster.start_job();
  repeat_pauses(cluster, {2}, 1s, 2s, 2);
  cluster.pause_node(2, 1s);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_records().size() == 2; }, 2s));
  cluster.kill_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 2s));
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(3));
}

TEST(Withdrawal, BackOffDecaysWhileANodeIsHealthy) {
  Cluster cluster({create_layout(4, 8)});
  cluster.start_job();
  for (int round = 0; round < 6; ++round) {
    cluster.pause_node(2, 3s);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.is_settled()) << "round " << round;
    cluster.run_for(61s);
  }
}

JobLayout create_layout_with_prepared_moves(uint32_t node_count, uint32_t spare_count) {
  JobLayout layout = create_layout(node_count, node_count - spare_count, 2, spare_count);
  layout.prepares_moves = true;
  return layout;
}

TEST(Withdrawal, NodeStaysIfTheOthersLackTheMemoryForItsShare) {
  for (const uint32_t spare_count : {0, 1}) {
    for (const uint64_t available_bytes : {4, 5, 100}) {
      Cluster cluster({create_layout_with_prepared_moves(4, spare_count)});
      cluster.start_job();
      // One rank and two shards need 5 bytes.
      cluster.get_machine(1).report_load_cost({available_bytes, 1, 3});
      repeat_pauses(cluster, {1}, 500ms, 1s, 20);
      EXPECT_EQ(cluster.get_absent_nodes().size(), spare_count == 1 || available_bytes == 100);
    }
  }
}

TEST(Withdrawal, ReplacesAMoveThatWaitsForACheckpoint) {
  Cluster cluster(
      {.layout = create_layout_with_prepared_moves(6, 1), .are_moves_completed = false});
  cluster.start_job();
  cluster.kill_node(1);
  ASSERT_TRUE(
      cluster.run_until([&] { return !cluster.get_configuration().moving_ranks.empty(); }, 10s));
  repeat_pauses(cluster, {3}, 500ms, 1s, 20);
  EXPECT_THAT(cluster.get_configuration().reason, HasSubstr("moving the shards of node 3"));
}

// The cluster reports that no rank can move.
TEST(Withdrawal, CancelledAttemptsAreRepeatedWithGrowingDelays) {
  Cluster cluster({.layout = create_layout_with_prepared_moves(4, 1), .is_restartable = false});
  cluster.start_job();
  cluster.get_machine(0).report_worker_mode(true);
  repeat_pauses(cluster, {1}, 500ms, 1s, 100);
  EXPECT_THAT(cluster.get_absent_nodes(), IsEmpty());
  EXPECT_EQ(cluster.get_records().back().record->cancelled_withdrawal_count, 3);
}

TEST(Withdrawal, MoveIsNoFailureOfTheRank) {
  Cluster cluster({create_layout_with_prepared_moves(4, 1)});
  cluster.start_job();
  repeat_pauses(cluster, {1}, 500ms, 1s, 10);
  EXPECT_TRUE(cluster.get_configuration().shards[1].has_moved);
  cluster.kill_node(3);
  cluster.run_for(500ms);
  EXPECT_FALSE(cluster.get_configuration().shards[1].has_moved);
}

}  // namespace
}  // namespace tidemark::membership
