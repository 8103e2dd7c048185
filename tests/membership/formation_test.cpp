#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void run_job_to_end(Cluster& cluster, int exit_status) {
  cluster.get_machine(1).end_job({exit_status, "finished"});
  cluster.run_for(2s);
  ASSERT_EQ(cluster.get_configuration().state, JobState::ended);
}

TEST(Formation, HealthyJobLogsNothingAndLeavesTheStoreAlone) {
  for (const uint32_t node_count : {1, 2, 3, 20}) {
    Cluster cluster({create_layout(node_count, 8, node_count == 1 ? 1 : 2)});
    cluster.start_job();
    const uint64_t call_count = cluster.get_store_call_count();
    cluster.run_for(60s);
    EXPECT_EQ(cluster.get_store_call_count(), call_count);
    EXPECT_EQ(cluster.get_records().size(), 1);
    EXPECT_THAT(cluster.get_warnings(), IsEmpty());
    EXPECT_EQ(cluster.get_machine(0).get_outage_reason(), std::nullopt);
  }
}

TEST(Formation, MajorityStartsWithoutTheFirstNodesAndAdmitsThemLater) {
  Cluster cluster({create_layout(40, 80)});
  for (uint32_t index = 19; index < 40; ++index) cluster.start_node(index);
  cluster.run_for(9900ms);
  EXPECT_THAT(cluster.get_records(), IsEmpty());
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 1s));
  EXPECT_THAT(cluster.get_warnings(), ElementsAre(HasSubstr("without nodes 0, 1, 2,")));

  for (uint32_t index = 0; index < 19; ++index) cluster.start_node(index);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 3s));
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{3}) << "one batch of joins, and its copies";
}

TEST(Formation, RestartedNodeNamesTheStoreThatKeepsItOutOfARunningJob) {
  Cluster cluster({create_layout(3, 3)});
  cluster.start_job();
  cluster.disconnect_store(1);
  cluster.start_node(1);
  cluster.run_for(20s);
  EXPECT_THAT(cluster.get_history(1).result.value().reason,
              HasSubstr("the running job could not be joined: the membership store"));
}

TEST(Formation, AbsentSparesDoNotDelayTheStartAndReplaceANodeLater) {
  Cluster cluster({.layout = create_layout(8, 6, 2, 5), .start_timeout = 60s});
  for (const uint32_t index : {0, 1, 2}) cluster.start_node(index);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 2200ms));
  EXPECT_THAT(cluster.get_warnings(), ElementsAre(HasSubstr("without nodes 3, 4, 5, 6, 7")));
  cluster.run_for(1s);
  cluster.kill_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 1s));
  cluster.start_node(6);
  cluster.run_for(1500ms);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::Contains(6))
      << "a join follows no recovery at once";
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 1s));
  EXPECT_EQ(cluster.get_configuration().get_primary(ShardId{2}), NodeId{6});
  EXPECT_EQ(cluster.get_configuration().get_primary(ShardId{3}), NodeId{6});
}

TEST(Formation, SpareDoesNotShortenTheWaitForAnotherNode) {
  Cluster cluster({create_layout(4, 3, 2, 1)});
  for (const uint32_t index : {0, 1, 3}) cluster.start_node(index);
  cluster.run_for(9s);
  EXPECT_THAT(cluster.get_records(), IsEmpty());
}

TEST(Formation, LateCoordinatorDoesNotRestartTheTimeout) {
  Cluster cluster({create_layout(5, 5)});
  for (const uint32_t index : {1, 2, 3}) cluster.start_node(index);
  cluster.run_for(8s);
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 4s));
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(4));
}

TEST(Formation, MinorityEndsAndNamesTheMissingNodes) {
  Cluster cluster({create_layout(6, 6)});
  for (const uint32_t index : {1, 3, 4}) cluster.start_node(index);
  cluster.run_for(12s);
  for (const uint32_t index : {1, 3, 4}) {
    EXPECT_EQ(cluster.get_history(index).result.value().exit_status, 1);
    EXPECT_THAT(cluster.get_history(index).result->reason, HasSubstr("nodes 0, 2, 5 within"));
  }
  EXPECT_THAT(cluster.get_records(), IsEmpty());
}

TEST(Formation, UnavailableStoreEndsWithItsError) {
  Cluster cluster({create_layout(3, 3)});
  for (const uint32_t index : {0, 1, 2}) {
    cluster.disconnect_store(index);
    cluster.start_node(index);
  }
  cluster.run_for(17s);
  for (const uint32_t index : {0, 1, 2}) {
    EXPECT_THAT(cluster.get_history(index).result.value().reason, HasSubstr("no route"));
  }
}

TEST(Formation, CoordinatorWithoutStoreAccessIsReplaced) {
  Cluster cluster({create_layout(3, 3)});
  cluster.disconnect_store(0);
  for (const uint32_t index : {0, 1, 2}) cluster.start_node(index);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 5s));
}

TEST(Formation, NewJobSupersedesAnEndedOne) {
  Cluster cluster({create_layout(4, 4)});
  cluster.start_job();
  run_job_to_end(cluster, 7);
  cluster.start_job();
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{1});
  EXPECT_EQ(cluster.get_records().size(), 3);
}

TEST(Formation, LateNodeExitsWithTheResultOfItsJob) {
  Cluster cluster({create_layout(4, 4)});
  for (const uint32_t index : {0, 1, 2}) cluster.start_node(index);
  cluster.run_for(11s);
  run_job_to_end(cluster, 7);
  cluster.start_node(3);
  cluster.run_for(12s);
  EXPECT_EQ(cluster.get_history(3).result, (JobResult{7, "finished"}));
  EXPECT_EQ(cluster.get_records().size(), 2);
}

TEST(Formation, IncompleteRerunDoesNotReportTheEarlierResult) {
  Cluster cluster({create_layout(4, 4)});
  cluster.start_job();
  run_job_to_end(cluster, 0);
  cluster.start_node(3);
  cluster.run_for(12s);
  EXPECT_EQ(cluster.get_history(3).result.value().exit_status, 1);
}

TEST(Formation, UnfinishedJobWithoutNodesIsAnErrorAndNoColdStart) {
  for (const uint32_t node_count : {1, 2, 12}) {
    Cluster cluster({create_layout(node_count, 12, node_count == 1 ? 1 : 2)});
    cluster.start_job();
    for (uint32_t index = 0; index < node_count; ++index) cluster.start_node(index);
    cluster.run_for(3s);
    for (uint32_t index = 0; index < node_count; ++index) {
      EXPECT_EQ(cluster.get_history(index).result.value().exit_status, 1);
      EXPECT_THAT(cluster.get_history(index).result->reason,
                  HasSubstr("was lost when its nodes were restarted"));
    }
    ASSERT_EQ(cluster.get_records().size(), 2);
    EXPECT_EQ(cluster.get_configuration().state, JobState::ended);
    cluster.start_job();
    EXPECT_EQ(cluster.get_records().size(), 3);
  }
}

TEST(Formation, ResumedJobReplacesAnUnfinishedJobWithoutNodes) {
  for (const uint32_t node_count : {1, 2, 3, 12, 40}) {
    for (const Duration start_delay : {0ms, 100ms}) {
      Cluster cluster(
          {.layout = create_layout(node_count, 40, node_count == 1 ? 1 : 2), .is_resuming = true});
      cluster.start_job();
      for (size_t run_count = 2; run_count <= 3; ++run_count) {
        for (uint32_t index = 0; index < node_count; ++index) cluster.destroy_node(index);
        for (uint32_t index = node_count; index-- > 0; cluster.run_for(start_delay))
          cluster.start_node(index);
        ASSERT_TRUE(cluster.run_until(
            [&] { return cluster.get_records().size() == run_count && cluster.is_settled(); }, 5s))
            << node_count;
        EXPECT_EQ(cluster.get_configuration().epoch, Epoch{1});
        EXPECT_EQ(cluster.get_configuration().members.size(), node_count);
      }
    }
  }
}

TEST(Formation, NodeThatDiesAfterAnnouncingItselfIsEvicted) {
  Cluster cluster({.layout = create_layout(4, 4), .failure_timeout = {}, .is_restartable = false});
  for (const uint32_t index : {0, 1, 2}) cluster.start_node(index);
  cluster.run_for(100ms);
  cluster.destroy_node(2);
  cluster.start_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 31s));
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(2));
}

}  // namespace
}  // namespace tidemark::membership
