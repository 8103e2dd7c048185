// Race-free programs get the results of hardware shared memory (P2), whichever features the kernel
// has.
#include <gmock/gmock.h>

#include <future>

#include "support/job.h"
#include "support/kernel_features.h"

namespace tidemark::test {
namespace {

class RandomProgram : public testing::TestWithParam<std::tuple<KernelFeatures, int>> {};

TEST_P(RandomProgram, MatchesOrdinaryMemory) {
  const ProcessResult result =
      std::async(std::launch::async, [] {
        restrict_thread(std::get<0>(GetParam()));
        return run_job(
            {.node_count = 2,
             .command = {API_TEST_WORKER, "random_program"},
             .environment = {"PROGRAM_SEED=" + std::to_string(std::get<1>(GetParam()))}});
      }).get();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
}

INSTANTIATE_TEST_SUITE_P(Kernels, RandomProgram,
                         testing::Combine(testing::ValuesIn(kKernelVariants), testing::Range(1, 4)),
                         [](const auto& info) {
                           return std::get<0>(info.param).name +
                                  std::to_string(std::get<1>(info.param));
                         });

TEST(StripProgram, KeepsEveryByteOfNeighboursThatShareWords) {
  const ProcessResult result = run_job({.worker_count = 5,
                                        .command = {API_TEST_WORKER, "strip_program"},
                                        .environment = {"PROGRAM_SEED=1"}});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
}

}  // namespace
}  // namespace tidemark::test
