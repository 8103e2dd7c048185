#include "memory/measured_job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

TEST(HeapMemory, EmptyAllocationsAreDistinctAndCanBeFreed) {
  expect_passed(run_job(build_options("empty_allocations", 1, 64)));
}

TEST(HeapMemory, SmallerHeapFollowsOneBeyondTheAddressSpace) {
  const ProcessResult result =
      run_job(build_options("smaller_heap_beside_region", 256 << 10, 256, 2, 4));
  expect_passed(result);
  EXPECT_THAT(result.error_output, HasSubstr("exceeds the remaining shared address space"));
}

// The first arenas that fit alone fill the address space, and the next ones have a record of their
// size that would exceed the memory limit if it were charged.
TEST(HeapMemory, HalvingFindsTheLargestHeapThatFits) {
  const ProcessResult result = run_job(build_options("heap_halving", 1 << 20, 64, 2, 2));
  expect_passed(result);
  EXPECT_THAT(result.output, testing::StartsWith("262144 MiB\n"));
}

TEST(HeapMemory, UnusedPartsOfArenasAreNotCharged) {
  MeasuredJob job(build_options("sparse_heap", 4096, 64));
  const ProcessResult result = job.wait_for_exit();
  expect_passed(result);
  EXPECT_EQ(result.error_output, "");
  EXPECT_LT(job.finish_measurement_mib(), 64);
}

TEST(HeapMemory, OneRankAllocatesMostOfTheHeapAndReusesItAfterARestart) {
  MeasuredJob job(build_options("large_allocation", 24, 512, 4, 12), /*is_paused=*/true);
  job.kill_node_at_pause(0);
  expect_passed(job.wait_for_exit());
}

TEST(HeapMemory, AllocationBeyondTheMemoryLimitNamesIt) {
  const ProcessResult result = run_job(build_options("large_allocation", 1200, 64, 4, 12));
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, testing::ContainsRegex("tdm_allocate_memory.*--memory-limit"));
}

}  // namespace
}  // namespace tidemark::test
