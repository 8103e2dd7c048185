// The benchmark under --replication replay.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "flood/programs.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

std::string extract_checksum(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  return nlohmann::json::parse(result.output).at("checksum");
}

// Returns whether every rank's last commit was allowed to omit diffs.
bool is_replicated_by_replay(const Job& job) {
  const ProcessResult status = run_program(
      {get_tidemark_executable(), "status", "--json", "--run-directory", job.get_path() / "run"});
  const auto json = nlohmann::json::parse(status.output, nullptr, false);
  return json.contains("ranks") && json["ranks"].size() == 6 &&
         std::ranges::all_of(json["ranks"], [](const nlohmann::json& rank) {
           return rank.value("is_replicated_by_replay", false);
         });
}

// Sends SIGKILL to the node's detached replays, which alone have /dev/null as standard output.
// Returns whether it has any.
bool kill_detached_replays(pid_t node_process_id) {
  bool has_killed = false;
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", node_process_id));
  for (pid_t child = 0; children >> child;) {
    std::error_code error;
    if (std::filesystem::read_symlink(fmt::format("/proc/{}/fd/1", child), error) == "/dev/null") {
      has_killed = ::kill(child, SIGKILL) == 0 || has_killed;
    }
  }
  return has_killed;
}

class ReplicationByReplay : public testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(ReplicationByReplay, RebuildsThePagesOfAKilledNode) {
  const auto& [scheme, layout] = GetParam();
  const Arguments workload{"--size",   "8MiB", "--steps",  "1500",
                           "--scheme", scheme, "--layout", layout};
  Job job({.node_count = 3,
           .worker_count = 6,
           .options = {"--replication", "replay", "--summary"},
           .command = build_command("tidemark-bench", join_arguments(workload, {"--plain"}))});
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
                                         std::tuple{"staged", "rows"}));

TEST(PageRebuild, StartsAgainAfterSigkill) {
  const Arguments workload{"--size", "16MiB", "--steps", "1500"};
  Job job({.node_count = 3,
           .worker_count = 6,
           .options = {"--replication", "replay", "--max-replay-time", "600"},
           .command = build_command("tidemark-bench",
                                    join_arguments(workload, {"--plain", "--progress", "100"}))});
  // The rebuild repeats these steps, so it outlasts the polling interval.
  job.wait_for_output("step 1000\n");
  ASSERT_TRUE(is_replicated_by_replay(job));
  const std::array survivors{job.get_node_process_id(0), job.get_node_process_id(2)};
  ASSERT_TRUE(job.signal_node(1, SIGKILL));
  job.wait_for_condition([&] { return std::ranges::any_of(survivors, kill_detached_replays); },
                         "a rebuild");
  const ProcessResult result = job.wait_for_exit();
  EXPECT_THAT(result.error_output, HasSubstr("starts again: its process was killed by signal 9"));
  EXPECT_EQ(extract_checksum(result),
            extract_checksum(run_program(
                build_command("tidemark-bench", join_arguments(workload, {"--serial"})))));
}

TEST(ReplicationByReplayOptions, RequireAutomaticRestart) {
  const ProcessResult result = run_job({.options = {"--replication=replay", "--restart=phases"},
                                        .command = build_command("tidemark-bench", {})});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.error_output, HasSubstr("--replication replay needs --restart auto"));
}

}  // namespace
}  // namespace tidemark::test
