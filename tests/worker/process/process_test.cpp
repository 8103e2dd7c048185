// libtidemark in the processes of real jobs.
#include <gmock/gmock.h>

#include "support/job.h"

namespace tidemark::test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

ProcessResult run_scenario(std::vector<std::string> arguments,
                           std::vector<std::string> options = {}) {
  arguments.insert(arguments.begin(), WORKER_TEST_PROGRAM);
  return run_job({.node_count = 2,
                  .worker_count = 2,
                  .options = std::move(options),
                  .command = std::move(arguments)});
}

void expect_success(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, "passed\n") << result;
}

void expect_failure(const ProcessResult& result, const std::string& error_pattern) {
  EXPECT_NE(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, ContainsRegex(error_pattern));
}

TEST(WorkerProcess, ThreadsFaultConcurrently) {
  expect_success(run_scenario({"fault_concurrently"}));
}

TEST(WorkerProcess, AlternatePagesFitTheDefaultMapCount) {
  expect_success(run_scenario({"write_alternate_pages", "0"}));
}

TEST(WorkerProcess, AlternatePagesFitBesideTheApplicationsMappings) {
  expect_success(run_scenario({"write_alternate_pages", "50000"}));
}

TEST(WorkerProcess, RegionLargerThanTheMemoryLimitIsReadable) {
  expect_success(run_job({.node_count = 8,
                          .worker_count = 8,
                          .options = {"--memory-limit", "64M"},
                          .command = {WORKER_TEST_PROGRAM, "read_beyond_memory_limit", "16384"}}));
}

TEST(WorkerProcess, IntervalLargerThanTheMemoryLimitNamesTheOption) {
  expect_failure(run_scenario({"write_beyond_memory_limit", "16384"}, {"--memory-limit", "64M"}),
                 "tidemark: rank 0: .*--memory-limit");
}

TEST(WorkerProcess, SignalHandlerWritesSharedMemory) {
  expect_success(run_scenario({"write_from_signal_handler"}));
}

TEST(WorkerProcess, ForkedChildCannotChangeTheWorkersPages) {
  const ProcessResult result = run_scenario({"write_from_forked_child"});
  expect_success(result);
  EXPECT_THAT(result.error_output, HasSubstr("forked cannot access shared memory"));
}

TEST(WorkerProcess, MemoryIsReadableAfterFinalization) {
  expect_success(run_scenario({"read_after_finalization"}));
}

TEST(WorkerProcess, NullDereferenceCrashes) {
  expect_failure(run_scenario({"dereference_null"}), "SEGV|Segmentation|null pointer");
}

TEST(WorkerProcess, NullDereferenceReachesThePreviousHandler) {
  expect_failure(run_scenario({"dereference_null_with_handler"}), "rank 1.*42");
}

TEST(WorkerProcess, BusErrorTakesTheApplicationsAction) {
  expect_failure(run_scenario({"read_past_file"}), "SIGBUS|Bus error");
  expect_failure(run_scenario({"read_past_file_with_handler"}), "rank 1.*43");
}

TEST(WorkerProcess, ReadPastARegionCrashes) {
  expect_failure(run_scenario({"read_past_region"}), "SEGV|Segmentation");
}

TEST(WorkerProcess, MisuseNamesParameterAndValue) {
  expect_success(run_scenario({"misuse_functions"}));
}

TEST(WorkerProcess, ConcurrentSynchronizationIsRefused) {
  expect_success(run_scenario({"synchronize_concurrently"}));
}

TEST(WorkerProcess, MisuseEndsTheJobByDefault) {
  expect_failure(run_scenario({"release_unheld_lock"}),
                 "tidemark: rank 1: tdm_release_lock: lock_id 17 is not held");
}

// A process that is not one of several workers starts its own job instead.
TEST(WorkerProcess, StartWithoutANodeNamesTheCommand) {
  const TemporaryDirectory directory;
  expect_failure(
      Process(directory, {WORKER_TEST_PROGRAM, "release_unheld_lock"}, {"TIDEMARK_WORKER_COUNT=2"})
          .wait_for_exit(),
      "tidemark run");
}

}  // namespace
}  // namespace tidemark::test
