// Rank 0's standard input, and output that does not end a line.
#include <csignal>
#include <random>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

// A rank that starts again in main reads its input from the start.
const std::vector<std::string> kPhasesOptions{"run", "--nodes=3", "--restart=phases"};

// A job whose workers append their input to the file "received", and then run until they are
// stopped.
class StandardInput : public testing::Test {
 protected:
  // `script` runs "$@" with its input from the file "input".
  void start_job(const std::string& script, size_t input_size,
                 const std::vector<std::string>& options = {"run", "--nodes=3"}) {
    input.resize(input_size);
    std::generate(input.begin(), input.end(), std::mt19937(1));
    write_file(directory.get_path() / "input", input);
    std::vector<std::string> command =
        wrap_worker(R"(cat >>received; exec "$@")", {"run_until_stopped", "1"});
    command.insert(command.begin(), {"--run-directory=run", "--"});
    command.insert(command.begin(), options.begin(), options.end());
    command.insert(command.begin(), {"bash", "-c", script, "bash", get_tidemark_executable()});
    shell = std::make_unique<Process>(directory, command);
    shell->wait_for_output("is running");
  }

  void kill_first_node() const {
    ASSERT_EQ(::kill(-std::stoi(read_file(directory.get_path() / "run/node-0.pid")), SIGKILL), 0);
  }

  void expect_received_input(const std::string& expected) const {
    write_file(directory.get_path() / "stop", "");
    expect_success(shell->wait_for_exit());
    EXPECT_TRUE(read_file(directory.get_path() / "received") == expected);
    expect_no_leftovers(directory);
  }

  TemporaryDirectory directory;
  std::string input;
  std::unique_ptr<Process> shell;
};

TEST_F(StandardInput, LongPipeReachesOnlyRank0) {
  start_job(R"(cat input | "$@")", 3'000'000);
  expect_received_input(input);
}

TEST_F(StandardInput, LongPipeReachesRank0OfAStandaloneNode) {
  start_job(
      R"(cat input | "$@")", 3'000'000,
      {"node", "--hosts", get_private_host(0), "--node-index=0", "--replicas=1", "--workers=2"});
  expect_received_input(input);
}

// Like srun, tee stalls unless both nodes read.
TEST_F(StandardInput, LongBroadcastReachesRank0UnderSlurm) {
  start_job(R"sh(export SLURM_STEP_NODELIST=unused; command=("${@:1:2}") options=("${@:3}")
                 tee <input >("${command[@]}" --node-index=1 "${options[@]}" >&2) |
                   "${command[@]}" --node-index=0 "${options[@]}")sh",
            3'000'000, {"node", "--hosts", get_private_host(0) + "," + get_private_host(0)});
  expect_received_input(input);
}

TEST_F(StandardInput, RestartedRank0ReadsAShortPipeAgain) {
  start_job(R"(cat input | "$@")", 200'000, kPhasesOptions);
  kill_first_node();
  expect_received_input(input + input);
}

TEST_F(StandardInput, RestartedRank0ReadsALongFileAgain) {
  start_job(R"("$@" <input)", 3'000'000, kPhasesOptions);
  kill_first_node();
  expect_received_input(input + input);
}

TEST_F(StandardInput, RestartAfterALongPipeIsAnError) {
  start_job(R"(cat input | "$@")", 3'000'000, kPhasesOptions);
  kill_first_node();
  const ProcessResult result = shell->wait_for_exit();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("standard input of rank 0 is unavailable"));
}

TEST(Output, IncompleteLineAppearsWhileTheJobRuns) {
  for (const std::string text : {"\r20%\r40%", "solving..."}) {
    Job job({.worker_count = 1,
             .command = {"sh", "-c", R"(printf %s "$0"; until [ -e stop ]; do sleep 0.05; done)",
                         text}});
    job.wait_for_output(text);
    write_file(job.get_path() / "stop", "");
    EXPECT_EQ(job.wait_for_exit().output, text);
  }
}

}  // namespace
}  // namespace tidemark::test
