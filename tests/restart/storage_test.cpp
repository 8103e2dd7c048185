// Checkpoints on the nodes: their directory, their transfer, rank moves and the standard streams.
#include <gmock/gmock.h>

#include <csignal>
#include <sstream>

#include "support/job.h"

namespace tidemark::test {
namespace {

using nlohmann::json;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

// Waits until the status has an entry for each rank, and `is_expected` holds for all of them.
json wait_for_ranks(Job& job, const std::function<bool(const json&)>& is_expected) {
  json ranks;
  job.wait_for_condition(
      [&] {
        const ProcessResult result =
            Process(job, {get_tidemark_executable(), "status", "--json", "--run-directory", "run"})
                .wait_for_exit();
        if (result.exit_status != 0) return false;
        ranks = json::parse(result.output).value("ranks", json::array());
        return !ranks.empty() && std::all_of(ranks.begin(), ranks.end(), is_expected);
      },
      "the ranks' status");
  return ranks;
}

bool is_protected(const json& rank) { return rank.value("is_protected", false); }

void expect_complete_count(Job& job, unsigned worker_count) {
  write_file(job.get_path() / "stop", "");
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  for (unsigned rank = 0; rank < worker_count; ++rank) {
    EXPECT_THAT(result.output, HasSubstr("rank " + std::to_string(rank) + " has missed 0 steps"));
  }
}

using InterruptedStreams = ::testing::TestWithParam<std::string>;

TEST_P(InterruptedStreams, InputContinuesAndEachLineAppearsOnce) {
  const TemporaryDirectory directory;
  const std::string input_path = directory.get_path() / "input";
  std::string input;
  for (int value = 1; value <= 100'000; ++value) input += std::to_string(value) + "\n";
  write_file(input_path, input);
  const std::string script = R"(exec "$@" < input)";
  Process job(directory, {"sh", "-c", script, "sh", get_tidemark_executable(), "run", "--nodes",
                          "3", "--restart", "auto", "--max-replay-time", GetParam(),
                          "--run-directory", ".", "--", RESTART_TEST_PROGRAM, "standard_input"});
  job.wait_for_output("rank 0 step 5 total");
  ::kill(-std::stoi(read_file(directory.get_path() / "node-0.pid")), SIGKILL);
  write_file(directory.get_path() / "stop", "");
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;

  std::vector<std::string> expected_lines;
  for (long step = 0; step < 10; ++step) {
    const long count = (step + 1) * 10'000;
    for (int rank = 0; rank < 3; ++rank) {
      expected_lines.push_back("rank " + std::to_string(rank) + " step " + std::to_string(step) +
                               " total " + std::to_string(count * (count + 1) / 2));
    }
  }
  std::vector<std::string> lines;
  std::istringstream output(result.output);
  for (std::string line; std::getline(output, line);) lines.push_back(line);
  EXPECT_THAT(lines, ::testing::UnorderedElementsAreArray(expected_lines));
}

INSTANTIATE_TEST_SUITE_P(MaxReplayTimes, InterruptedStreams, ::testing::Values("0.001", "600"));

TEST(CheckpointStorage, RanksAreProtectedAgainAfterAFailureAndMoveToASpare) {
  const TemporaryDirectory directory;
  Job job({.options = {"--restart", "auto", "--spares", "1", "--checkpoint-directory",
                       directory.get_scratch_path()},
           .command = {RESTART_TEST_PROGRAM, "counter"}});
  wait_for_ranks(job, is_protected);
  job.signal_node(1, SIGKILL);
  const json ranks = wait_for_ranks(job, [](const json& rank) {
    return is_protected(rank) && (rank["rank"] != 1 || rank["restart_count"] == 2);
  });
  EXPECT_EQ(std::set({ranks[0]["node"], ranks[1]["node"], ranks[2]["node"]}).size(), 3) << ranks;
  job.signal_node(ranks[1]["node"], SIGKILL);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_scratch_path()));
  expect_complete_count(job, 3);
  const json summary = job.read_report()["summary"]["checkpoints"];
  EXPECT_GT(summary["file_bytes"], 1 << 20);
  EXPECT_GT(summary["max_disk_bytes"], 1 << 20);
  EXPECT_GE(summary["replay_count"], 1);
}

TEST(CheckpointStorage, RanksAreUnprotectedUntilTheDirectoryExists) {
  const TemporaryDirectory parent;
  const std::string directory = parent.get_path() / "missing";
  Job job({.options = {"--restart", "auto", "--checkpoint-directory", directory},
           .command = {RESTART_TEST_PROGRAM, "counter"}});
  wait_for_ranks(job, [&](const json& rank) {
    return rank.value("unprotected_reason", "").find(directory) != std::string::npos;
  });
  std::filesystem::create_directory(directory);
  wait_for_ranks(job, is_protected);
  job.signal_node(2, SIGKILL);
  expect_complete_count(job, 3);
  EXPECT_THAT(job.read_error_output(),
              AllOf(HasSubstr("rank 2 is not protected"), Not(HasSubstr("is lost"))));
}

}  // namespace
}  // namespace tidemark::test
