// The benchmark's result is exact, with status 0, whenever a node is killed.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>

#include "flood/programs.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class KilledHost : public testing::TestWithParam<std::string> {
 protected:
  JobOptions build_options() const {
    return {.node_count = 3,
            .worker_count = 6,
            .options = {"--replication", GetParam()},
            .command = build_command("tidemark-bench", workload_)};
  }

  void expect_exact_result(Job& job) const {
    const ProcessResult result = job.wait_for_exit();
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.error_output, HasSubstr("evicted node 1"));
    EXPECT_THAT(result.error_output, Not(HasSubstr("unverified")));
    const ProcessResult serial_result =
        run_program(build_command("tidemark-bench", join_arguments(workload_, {"--serial"})));
    EXPECT_EQ(nlohmann::json::parse(result.output).at("checksum"),
              nlohmann::json::parse(serial_result.output).at("checksum"));
  }

  const Arguments workload_{"--size", "4MiB", "--steps", "600", "--progress", "100"};
};

TEST_P(KilledHost, DuringTheStepsLeavesTheSerialChecksum) {
  Job job(build_options());
  job.wait_for_output("step 100\n");
  ASSERT_TRUE(job.signal_node(1, SIGKILL));
  expect_exact_result(job);
}

// The kill follows the start of the node's first worker, usually before its first checkpoint.
TEST_P(KilledHost, AtTheStartLeavesTheSerialChecksum) {
  constexpr int kSetSyscallUserDispatch = 59;
  if (::prctl(kSetSyscallUserDispatch, 0, 0, 0, 0) != 0) GTEST_SKIP() << "requires Linux 5.11";
  Job job(build_options());
  const std::string path = fmt::format("/proc/{0}/task/{0}/children", job.get_node_process_id(1));
  job.wait_for_condition([&] { return std::ifstream(path).peek() != EOF; }, "a worker");
  ASSERT_TRUE(job.signal_node(1, SIGKILL));
  expect_exact_result(job);
}

INSTANTIATE_TEST_SUITE_P(, KilledHost, testing::Values("diffs", "replay"));

}  // namespace
}  // namespace tidemark::test
