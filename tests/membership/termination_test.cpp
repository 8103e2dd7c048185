#include <gtest/gtest.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

void expect_result(const Cluster& cluster, uint32_t first_index, uint32_t end_index,
                   const JobResult& result) {
  for (uint32_t index = first_index; index < end_index; ++index) {
    EXPECT_EQ(cluster.get_history(index).result, result) << "node " << index;
  }
}

TEST(Termination, ResultIsRecordedAndReachesSparesAndJoiners) {
  Cluster cluster({create_layout(30, 8, 2, 10)});
  cluster.start_job();
  cluster.start_node(29);
  cluster.run_for(700ms);
  ASSERT_TRUE(cluster.get_absent_nodes().contains(29));
  const size_t warning_count = cluster.get_warnings().size();
  cluster.get_machine(5).end_job({0, ""});
  cluster.run_for(100ms);
  expect_result(cluster, 0, 30, {0, ""});
  EXPECT_EQ(cluster.get_configuration().state, JobState::ended);
  EXPECT_EQ(cluster.get_warnings().size(), warning_count);
}

TEST(Termination, ResultReachesANodeThatRestartsAsTheJobAndItsStoreEnd) {
  for (const uint32_t index : {0, 3}) {
    for (const Duration start_delay : {0ms, 50ms, 700ms}) {
      Cluster cluster({create_layout(5, 5)});
      cluster.start_job();
      cluster.kill_node(index);
      cluster.disconnect_store(index);
      cluster.run_for(2s);
      cluster.get_machine(1).end_job({0, ""});
      cluster.run_for(start_delay);
      cluster.start_node(index);
      cluster.run_for(1100ms);
      expect_result(cluster, 0, 5, {0, ""});
    }
  }
}

TEST(Termination, CompetingResultsAgreeInEveryStateOfTheStore) {
  for (const StoreState state : {StoreState::available, StoreState::failing, StoreState::hung}) {
    for (uint64_t seed = 0; seed < 10; ++seed) {
      Cluster cluster({create_layout(20, 20), seed});
      cluster.start_job();
      cluster.set_store_state(state);
      for (const int index : {3, 11, 19}) cluster.get_machine(index).end_job({index, "failed"});
      cluster.run_for(2300ms);
      expect_result(cluster, 0, 20, cluster.get_history(0).result.value());
    }
  }
}

TEST(Termination, FailedCoordinatorAndHungStoreOnlyDelayTheResult) {
  Cluster cluster({create_layout(20, 20)});
  cluster.start_job();
  cluster.set_store_state(StoreState::hung);
  cluster.destroy_node(0);
  cluster.get_machine(10).end_job({3, "failed"});
  cluster.run_for(5s);
  expect_result(cluster, 1, 20, {3, "failed"});
}

TEST(Termination, CompetingResultsAgreeWithoutStoreAndCoordinator) {
  for (const int node_count : {3, 5, 20, 50}) {
    for (uint64_t seed = 0; seed < 10; ++seed) {
      Cluster cluster({create_layout(node_count, node_count), seed});
      cluster.start_job();
      cluster.set_store_state(StoreState::hung);
      for (int index = 1; index < node_count; ++index)
        cluster.get_machine(index).end_job({index, "failed"});
      cluster.run_for(static_cast<int>(seed) * 200ms);
      cluster.destroy_node(0);
      cluster.run_for(6s);
      expect_result(cluster, 1, node_count, cluster.get_history(1).result.value());
    }
  }
}

TEST(Termination, PausedNodeReadsTheResultAfterTheOthersHaveExited) {
  for (const Duration delay : {0s, 3s}) {
    Cluster cluster({create_layout(4, 4)});
    cluster.start_job();
    cluster.pause_node(3, 10s);
    cluster.run_for(delay);
    cluster.get_machine(0).end_job({0, ""});
    cluster.run_for(1200ms);
    expect_result(cluster, 0, 3, {0, ""});
    cluster.run_for(10s);
    expect_result(cluster, 3, 4, {0, ""});
  }
}

TEST(Termination, IsolatedNodeEndsOnlyItself) {
  Cluster cluster({.layout = create_layout(5, 5), .failure_timeout = 30s});
  cluster.start_job();
  cluster.isolate_nodes({0});
  cluster.get_machine(0).end_job({1, "unavailable"});
  cluster.run_for(4s);
  expect_result(cluster, 0, 1, {1, "unavailable"});
  cluster.heal_links();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 1s));
}

TEST(Termination, EvictedIncarnationCannotEndTheJob) {
  Cluster cluster({.layout = create_layout(5, 5), .rejoins = false});
  cluster.start_job();
  cluster.disconnect_store(0);
  cluster.isolate_nodes({0});
  cluster.run_for(5s);
  cluster.heal_links();
  cluster.get_machine(0).end_job({1, "unavailable"});
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_history(0).eviction_count, 1);
  EXPECT_TRUE(cluster.is_settled());
}

}  // namespace
}  // namespace tidemark::membership
