// Runs the scenarios of worker/ on real nodes.
#include "support/job.h"

#include <gmock/gmock.h>

#include <csignal>

namespace tidemark::test {
namespace {

void expect_success(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
}

class Scenario : public testing::TestWithParam<const char*> {};

TEST_P(Scenario, Passes) { expect_success(run_job({.command = {API_TEST_WORKER, GetParam()}})); }

INSTANTIATE_TEST_SUITE_P(Api, Scenario,
                         testing::Values("misuse", "timeouts", "polling_of_free_locks",
                                         "finalization_with_locks", "split_barrier", "broadcast",
                                         "heap_reuse"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(Regions, Scenario,
                         testing::Values("map_and_free_cycles", "many_regions",
                                         "write_beside_freed_region"),
                         [](const auto& info) { return info.param; });

class NodeKill : public testing::TestWithParam<const char*> {};

TEST_P(NodeKill, Passes) {
  Job job(
      {.options = {"--restart=phases"}, .command = {API_TEST_WORKER, GetParam(), "restartable"}});
  job.wait_for_output("paused");
  EXPECT_TRUE(job.signal_node(1, SIGKILL));
  expect_success(job.wait_for_exit());
}

INSTANTIATE_TEST_SUITE_P(Api, NodeKill,
                         testing::Values("failure_in_split_barrier", "lost_signal",
                                         "uncommitted_region_free", "committed_region_free",
                                         "uncommitted_heap_calls"),
                         [](const auto& info) { return info.param; });

TEST(Api, HeapQueueLosesAndLeaksNothingWhenNodesAreKilled) {
  Job job({.node_count = 4,
           .worker_count = 8,
           .options = {"--check-races"},
           .command = {API_TEST_WORKER, "heap_queue", "restartable"}});
  job.wait_for_output("step 50");
  EXPECT_TRUE(job.signal_node(1, SIGKILL));
  write_file(job.get_path() / "killed", "");
  const ProcessResult result = job.wait_for_exit();
  expect_success(result);
  EXPECT_THAT(result.error_output, testing::Not(testing::HasSubstr("race: ")));
}

TEST(Api, RankThatRestartsAfterFinalizingResumesBeforeTheFinalBarrier) {
  expect_success(
      run_job({.options = {"--restart=phases"},
               .command = {API_TEST_WORKER, "two_failures_after_finalization", "restartable"}}));
}

TEST(Api, RankThatKeepsFailingAfterFinalizingEndsTheJob) {
  const ProcessResult result =
      run_job({.options = {"--restart=phases"},
               .command = {API_TEST_WORKER, "many_failures_after_finalization", "restartable"}});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output,
              testing::HasSubstr("rank 1 failed 9 times after calling tdm_finalize_worker"));
}

TEST(Api, AllGatherCombinesNoPages) {
  Job job({.command = {API_TEST_WORKER, "all_gather"}});
  expect_success(job.wait_for_exit());
  const nlohmann::json totals = job.read_report()["totals"];
  EXPECT_GT(totals["pushed_page_count"], 0);
  EXPECT_EQ(totals["combined_page_count"], 0);
}

TEST(Api, FreedRegionsReturnTheirCapacity) {
  expect_success(run_job(
      {.options = {"--memory-limit", "64M"}, .command = {API_TEST_WORKER, "region_reuse"}}));
}

TEST(Api, AccessToFreedRegionEndsTheJob) {
  for (const char* scenario : {"read_after_free", "read_after_free_in_barrier"}) {
    const ProcessResult result = run_job({.node_count = 1,
                                          .options = {"--replicas", "1"},
                                          .command = {API_TEST_WORKER, scenario},
                                          .environment = {"ASAN_OPTIONS=handle_segv=0"}});
    EXPECT_EQ(result.exit_status, 128 + SIGSEGV) << result;
  }
}

}  // namespace
}  // namespace tidemark::test
