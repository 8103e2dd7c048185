// Launches whose nodes need more descriptors than one process may open.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

// One process can supervise 19 nodes under this limit, and 40 nodes would need 200 descriptors.
constexpr unsigned kOpenFileLimit = 128;
constexpr unsigned kNodeCount = 40;

JobOptions create_options(std::vector<std::string> command) {
  // Automatic restart would report that it needs a higher limit.
  return {.node_count = kNodeCount,
          .options = {"--restart=phases"},
          .command = std::move(command),
          .open_file_limit = kOpenFileLimit};
}

TEST(RelayedLaunch, OutputAndReportsOfAllNodesArrive) {
  Job job(create_options(get_command_with_special_arguments()));
  expect_silent_success(job.wait_for_exit());
  expect_special_arguments(job);
  EXPECT_EQ(job.read_report().at("nodes").size(), kNodeCount);
  expect_no_leftovers(job);
}

TEST(RelayedLaunch, RemoteNodesFitTheLimit) {
  JobOptions options = create_options({kWorker, "wait_at_barrier"});
  options.node_count = 0;
  // Runs the last argument, which is the remote command, on this machine.
  const std::string ssh_command = R"(sh -c 'shift $(($# - 1)); exec sh -c "$1"' ssh)";
  options.options = {
      "--hosts", fmt::format("{}", fmt::join(std::vector(kNodeCount, get_private_host(0)), ",")),
      "--ssh-command", ssh_command};
  Job job(options);
  expect_success(job.wait_for_exit());
  EXPECT_EQ(job.read_report().at("nodes").size(), kNodeCount);
  expect_no_leftovers(job);
}

TEST(RelayedLaunch, FailureIsPrintedOnce) {
  Job job(create_options({kWorker, "exit_while_others_wait", "2", "9"}));
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 9);
  EXPECT_EQ(count_occurrences(result.error_output, "rank 2"), 1) << result;
  expect_no_leftovers(job);
}

class RunningRelayedJob : public testing::Test {
 protected:
  void SetUp() override { job.wait_for_output("is running"); }

  Job job{create_options({kWorker, "run_until_stopped", "1"})};
};

TEST_F(RunningRelayedJob, NodesCanBeKilledRestartedAndPaused) {
  ASSERT_TRUE(job.signal_node(25, SIGKILL));
  ASSERT_TRUE(job.restart_node(25));
  ASSERT_TRUE(job.signal_node(39, SIGSTOP));
  write_file(job.get_path() / "stop", "");
  const ProcessResult result = job.wait_for_exit();
  expect_success(result);
  EXPECT_THAT(result.error_output, HasSubstr("node 25 on 127.0.0.1 was killed by signal 9"));
  expect_no_leftovers(job);
}

TEST_F(RunningRelayedJob, SigtermEndsTheJob) {
  job.send_signal(SIGTERM);
  EXPECT_EQ(job.wait_for_exit().exit_status, 128 + SIGTERM);
  expect_no_leftovers(job);
}

TEST_F(RunningRelayedJob, KilledLauncherLeavesNothing) {
  ASSERT_TRUE(job.signal_node(20, SIGSTOP));
  job.send_signal(SIGKILL);
  expect_no_leftovers(job);
}

}  // namespace
}  // namespace tidemark::test
