// The benchmark under --replication replay.
#include <gmock/gmock.h>

#include <csignal>

#include "flood/programs.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

std::string extract_checksum(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  return nlohmann::json::parse(result.output).at("checksum");
}

nlohmann::json read_status(const Job& job) {
  const ProcessResult status = run_program(
      {get_tidemark_executable(), "status", "--json", "--run-directory", job.get_path() / "run"});
  return nlohmann::json::parse(status.output, nullptr, false);
}

// The declarations of the tilings commit too, before any page of a tile is written.
bool has_passed_first_steps(const Job& job) {
  const nlohmann::json json = read_status(job);
  return json.contains("barrier_count") && json["barrier_count"] > 30;
}

// Returns whether every rank's last commit was allowed to omit diffs.
bool is_replicated_by_replay(const Job& job) {
  const nlohmann::json json = read_status(job);
  return json.contains("ranks") && json["ranks"].size() == 6 &&
         std::ranges::all_of(json["ranks"], [](const nlohmann::json& rank) {
           return rank.value("is_replicated_by_replay", false);
         });
}

class ReplicationByReplay : public testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(ReplicationByReplay, RebuildsThePagesOfAKilledNode) {
  const auto& [scheme, layout] = GetParam();
  const Arguments workload{"--size",   "8MiB", "--steps",  "1500",
                           "--scheme", scheme, "--layout", layout};
  // Other layouts share most pages, unless their arrays are tiled.
  const Arguments flags = layout == "rows" ? Arguments{"--plain"} : Arguments{"--plain", "--tiled"};
  Job job({.node_count = 3,
           .worker_count = 6,
           .options = {"--replication", "replay", "--summary"},
           .command = build_command("tidemark-bench", join_arguments(workload, flags))});
  if (layout != "rows")
    job.wait_for_condition([&] { return has_passed_first_steps(job); }, "the first steps");
  job.wait_for_condition([&] { return is_replicated_by_replay(job); }, "the audits");
  // The ranks commit again before this call returns.
  ASSERT_TRUE(is_replicated_by_replay(job));
  ASSERT_TRUE(job.signal_node(1, SIGKILL));
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(extract_checksum(result),
            extract_checksum(run_program(
                build_command("tidemark-bench", join_arguments(workload, {"--serial"})))));
  EXPECT_GT(job.read_report()["totals"]["rebuilt_page_count"], 0);
  EXPECT_THAT(result.error_output, HasSubstr("% replicated by replay"));
}

INSTANTIATE_TEST_SUITE_P(, ReplicationByReplay,
                         testing::Values(std::tuple{"buffered", "rows"},
                                         std::tuple{"staged", "rows"},
                                         std::tuple{"buffered", "tiles"}));

TEST(UnconfirmedAcquires, KeepTheCountersOfAKilledNodeExact) {
  const Arguments workload{"--size", "8MiB", "--steps", "1500"};
  Job job({.node_count = 3,
           .worker_count = 6,
           .options = {"--unconfirmed-acquires"},
           .command = build_command("tidemark-bench", join_arguments(workload, {"--plain"}))});
  job.wait_for_condition([&] { return has_passed_first_steps(job); }, "the first steps");
  ASSERT_TRUE(job.signal_node(1, SIGKILL));
  EXPECT_EQ(extract_checksum(job.wait_for_exit()),
            extract_checksum(run_program(
                build_command("tidemark-bench", join_arguments(workload, {"--serial"})))));
  EXPECT_GT(job.read_report()["totals"]["unconfirmed_grant_count"], 0);
}

TEST(UnconfirmedAcquires, RequireAutomaticRestart) {
  const ProcessResult result = run_job({.options = {"--unconfirmed-acquires", "--restart=phases"},
                                        .command = build_command("tidemark-bench", {})});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.error_output, HasSubstr("--unconfirmed-acquires needs --restart auto"));
}

TEST(ReplicationByReplayOptions, IsTheDefaultOfTheRestartableSolver) {
  const ProcessResult result =
      run_job({.options = {"--summary"},
               .command = build_command("tidemark-bench", {"--size", "8MiB", "--steps", "20"})});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, HasSubstr("replication: replay for"));
}

TEST(ReplicationByReplayOptions, ExclusivePagesRequireReplay) {
  const ProcessResult result = run_job({.options = {"--exclusive-pages", "--replication=diffs"},
                                        .command = build_command("tidemark-bench", {})});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.error_output, HasSubstr("--exclusive-pages needs --restart auto, and"));
}

TEST(ReplicationByReplayOptions, RequireAutomaticRestart) {
  const ProcessResult result = run_job({.options = {"--replication=replay", "--restart=phases"},
                                        .command = build_command("tidemark-bench", {})});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.error_output, HasSubstr("--replication replay needs --restart auto"));
}

}  // namespace
}  // namespace tidemark::test
