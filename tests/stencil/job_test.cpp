// Stencil prediction on real nodes.
#include "support/job.h"

#include <gmock/gmock.h>

#include <csignal>

namespace tidemark::test {
namespace {

JobOptions build_options(const std::string& behavior, const std::string& policy = "always") {
  return {.options = {"--predict-diffs", policy}, .command = {STENCIL_TEST_WORKER, behavior, "50"}};
}

nlohmann::json finish_job(Job& job) {
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
  return job.read_report()["totals"];
}

TEST(StencilJob, SendsLessThanHalfTheBytesOfPredictedDiffsToBothBackups) {
  JobOptions options = build_options("exclusive");
  options.options.insert(options.options.end(), {"--replicas", "3"});
  Job job(options);
  const nlohmann::json totals = finish_job(job);
  EXPECT_LT(2 * totals["predicted_diff_bytes"].get<uint64_t>(), totals["original_diff_bytes"]);
  EXPECT_LT(10 * totals["resent_diff_count"].get<uint64_t>(), totals["predicted_diff_count"]);
}

TEST(StencilJob, PredictsNothingWithPolicyNever) {
  Job job(build_options("exclusive", "never"));
  EXPECT_EQ(finish_job(job)["predicted_diff_count"], 0);
}

// The result comes from a backup's pages, which predicted diffs have produced.
TEST(StencilJob, SurvivesTheLossOfANode) {
  for (const char* behavior : {"exclusive", "overlapping"}) {
    Job job(build_options(behavior));
    job.wait_for_output("step 35\n");
    job.signal_node(1, SIGKILL);
    EXPECT_GT(finish_job(job)["predicted_diff_count"], 0) << behavior;
  }
}

}  // namespace
}  // namespace tidemark::test
