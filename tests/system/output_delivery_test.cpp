// Output that a node still holds when it fails.
#include <fmt/format.h>

#include <csignal>
#include <list>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

class OutputDelivery : public testing::Test {
 protected:
  void SetUp() override {
    if (!TIDEMARK_TEST_HAS_RESTART) GTEST_SKIP() << "this build has no automatic restart";
  }

  // Returns the options of a job whose agents run on this machine. The process in HOST.pid copies
  // the events of an agent to the launcher.
  JobOptions get_agent_options(std::vector<std::string> command) const {
    const std::filesystem::path path = directory.get_path() / "remote_shell";
    write_file(path, R"(while [ "$1" != -- ]; do shift; done
                        sh -c "$3" | sh -c 'echo $$ >"$0.pid"; exec cat' "$2")");
    return {
        .node_count = 0,
        .options = {"--hosts",
                    fmt::format("{},{},{}", get_private_host(0), get_private_host(1),
                                get_private_host(2)),
                    "--ssh-command", "sh " + path.string(), "--membership-directory=membership"},
        .command = std::move(command)};
  }

  TemporaryDirectory directory;
};

TEST_F(OutputDelivery, LastOutputOfARankSurvivesTheCrashOfItsHost) {
  Job job(get_agent_options({kWorker, "run_until_stopped", "1"}));
  job.wait_for_output("is running");
  const pid_t worker_id = wait_for_worker(job, 0);
  const pid_t link_id = std::stoi(read_file(job.get_path() / (get_private_host(0) + ".pid")));
  ASSERT_EQ(::kill(link_id, SIGSTOP), 0);
  write_file(job.get_path() / "stop", "");
  wait_until([&] { return ::kill(worker_id, 0) != 0; }, "the exit of rank 0");
  ::kill(-::getpgid(link_id), SIGKILL);
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(count_occurrences(result.output, "passed\n"), 1) << result;
}

TEST_F(OutputDelivery, OutputOfAHostWhoseConnectionAloneIsCutOffIsReportedAsMissing) {
  const JobOptions options = get_agent_options({kWorker, "run_until_stopped", "1"});
  // The process in HOST.input.pid copies the launcher's commands to the agent.
  write_file(directory.get_path() / "remote_shell", R"(while [ "$1" != -- ]; do shift; done
      sh -c 'echo $$ >"$0.input.pid"; exec cat' "$2" | sh -c "$3" |
          sh -c 'echo $$ >"$0.pid"; exec cat' "$2")");
  Job job(options);
  job.wait_for_output("is running");
  for (const char* suffix : {".pid", ".input.pid"}) {
    const pid_t link_id = std::stoi(read_file(job.get_path() / (get_private_host(0) + suffix)));
    ASSERT_EQ(::kill(link_id, SIGSTOP), 0);
  }
  write_file(job.get_path() / "stop", "");
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_EQ(count_occurrences(result.error_output, "end of the output of rank 0 has not"), 1)
      << result;
  EXPECT_EQ(count_occurrences(read_file(job.get_path() / "run/node-0.log"), "passed\n"), 1);
}

TEST_F(OutputDelivery, IncompleteLineSurvivesTheCrashOfAStandaloneNode) {
  std::list<Process> nodes;
  for (unsigned index = 0; index < 3; ++index) {
    nodes.emplace_back(directory, std::vector<std::string>{
                                      get_tidemark_executable(), "node",
                                      fmt::format("--hosts={0},{0},{0}", get_private_host(0)),
                                      fmt::format("--node-index={}", index), "--run-directory=run",
                                      "--", kWorker, "print_across_checkpoint"});
  }
  nodes.front().wait_for_condition(
      [&] { return std::filesystem::exists(directory.get_path() / "ready"); }, "the first barrier");
  ASSERT_EQ(::kill(-nodes.back().get_process_id(), SIGKILL), 0);
  std::string output = nodes.back().wait_for_exit().output;
  nodes.pop_back();
  write_file(directory.get_path() / "stop", "");
  for (Process& node : nodes) {
    const ProcessResult result = node.wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << result.error_output;
    output += result.output;
  }
  const auto print_output = [&](std::vector<std::string> options) {
    options.insert(options.begin(), {get_tidemark_executable(), "output", "--run-directory=run"});
    const ProcessResult result = Process(directory, options).wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << result.error_output;
    return result.output;
  };
  for (const std::string& text : {output, print_output({}), print_output({"--follow"})}) {
    EXPECT_EQ(count_occurrences(text, "x"), 30'000);
    EXPECT_EQ(count_occurrences(text, std::string(10'000, 'x') + " of rank 2\n"), 1);
  }
  EXPECT_EQ(print_output({"--follow"}), "");
}

TEST_F(OutputDelivery, FollowerPrintsTheOutputOfEachJobOnce) {
  const auto run_command = [&](const std::string& arguments) {
    const ProcessResult result =
        Process(directory, {"sh", "-c", "exec \"$0\" " + arguments, get_tidemark_executable()})
            .wait_for_exit();
    return fmt::format("{}: {}", result.exit_status, result.output);
  };
  const std::string node = fmt::format(
      "node --hosts={} --node-index=0 --replicas=1 --run-directory=run --no-output-copy -- echo ",
      get_private_host(0));
  const std::string follower = "output --run-directory=run --follow";
  EXPECT_EQ(run_command(node + "first"), "0: ");
  EXPECT_EQ(run_command(follower), "0: first\n");
  EXPECT_EQ(run_command(node + "second"), "0: ");
  EXPECT_EQ(run_command(follower + " >/dev/full"), "1: ");
  EXPECT_EQ(run_command(node + "third"), "0: ");
  EXPECT_EQ(run_command(follower), "0: second\nthird\n");
  EXPECT_EQ(run_command("output --run-directory=run"), "0: third\n");
}

}  // namespace
}  // namespace tidemark::test
