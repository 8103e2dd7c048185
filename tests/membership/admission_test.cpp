#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

// Parameters: whether node 1 left by a pause and not by a restart, and whether node 0 restarts.
class BackOff : public testing::TestWithParam<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(Faults, BackOff, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(BackOff, EndsWhenTheLastCopyIsLost) {
  const auto [is_paused, restarts] = GetParam();
  Cluster cluster({.layout = create_layout(2, 2), .start_timeout = 600s});
  cluster.start_job();
  if (is_paused) {
    cluster.pause_node(1, 3s);
    cluster.run_for(3s);
  } else {
    cluster.start_node(1);
  }
  cluster.run_for(500ms);
  ASSERT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(1));
  cluster.kill_node(0);
  if (restarts) cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_running(1); }, 6s));
  const JobResult result = cluster.get_history(1).result.value();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.reason, testing::HasSubstr("every copy of shard 0 (on node 0) was lost"));
}

TEST(Admission, EndsIfTheLastCopyWasLostBeforeAnyContact) {
  for (const uint32_t nodes_per_host : {1, 2}) {
    Cluster cluster({.layout = create_layout(2, 2, 2, 0, nodes_per_host), .start_timeout = 60s});
    cluster.start_job();
    cluster.pause_node(1, 4s);
    cluster.run_for(3s);
    cluster.kill_node(0);
    cluster.run_for(6s);
    EXPECT_EQ(cluster.is_running(1), nodes_per_host == 1);
    cluster.run_for(60s);
    EXPECT_THAT(cluster.get_history(1).result.value().reason,
                testing::HasSubstr("waiting to join"));
  }
}

TEST(Admission, OutlastsAFirewallThatRejectsRepeatedly) {
  Cluster cluster({.layout = create_layout(3, 3, 2, 0, /*nodes_per_host=*/1), .start_timeout = 5s});
  cluster.start_job();
  for (int repetition = 0; repetition < 2; ++repetition) {
    cluster.isolate_nodes({2}, /*is_rejecting=*/true);
    cluster.run_for(100s);
    cluster.heal_links();
    // The node regains contact, but its back-off has not ended.
    cluster.run_for(500ms);
    ASSERT_TRUE(cluster.is_running(2));
    ASSERT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(2));
  }
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
}

TEST(Admission, OutlastsAFirewallThatDropsAndThenRejects) {
  Cluster cluster({.layout = create_layout(3, 3, 2, 0, /*nodes_per_host=*/1), .start_timeout = 5s});
  cluster.start_job();
  for (const bool is_rejecting : {false, true}) {
    cluster.isolate_nodes({2}, is_rejecting);
    cluster.run_for(100s);
    cluster.heal_links();
  }
  ASSERT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(2));
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
}

TEST(Admission, OutlastsAFirewallThatBeginsDuringTheBackOff) {
  Cluster cluster({create_layout(2, 2, 2, 0, /*nodes_per_host=*/1)});
  cluster.start_job();
  cluster.pause_node(1, 3s);
  cluster.run_for(3500ms);
  cluster.isolate_nodes({1}, /*is_rejecting=*/true);
  cluster.run_for(100s);
  ASSERT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(1));
  cluster.heal_links();
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
}

TEST(Admission, WaitsUntilEveryLinkWorks) {
  for (const uint32_t peer : {7, 77, 199}) {
    Cluster cluster({create_layout(200, 200)});
    cluster.start_job();
    cluster.block_link(peer, 40);
    cluster.start_node(40);
    cluster.run_for(5s);
    EXPECT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(40));
    EXPECT_THAT(cluster.get_machine(40).get_outage_reason(),
                testing::Optional(testing::EndsWith("cannot reach node " + std::to_string(peer))));
    cluster.heal_links();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 1s));
  }
}

TEST(Admission, ToleratesRepliesThatAreLaterThanTheSuspicionTimeout) {
  Cluster cluster({.layout = create_layout(3, 3), .failure_timeout = 500ms});
  cluster.start_job();
  cluster.start_node(2);
  for (int round = 0; round < 12; ++round) {
    cluster.run_for(200ms);
    cluster.isolate_nodes({2});
    cluster.run_for(200ms);
    cluster.heal_links();
  }
  EXPECT_TRUE(cluster.get_absent_nodes().empty());
}

TEST(Admission, WaitsForASilentLastCopy) {
  Cluster cluster({create_layout(2, 2)});
  cluster.start_job();
  cluster.pause_node(1, 3s);
  cluster.run_for(3500ms);
  ASSERT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(1));
  cluster.pause_node(0, 100s);
  cluster.run_for(105s);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
  EXPECT_TRUE(cluster.is_settled());
}

}  // namespace
}  // namespace tidemark::membership
