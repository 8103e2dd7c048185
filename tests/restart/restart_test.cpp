// A plain program that loses a process or a node produces the results of an undisturbed run.
#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <set>
#include <sstream>

#include "support/job.h"
#include "tidemark/tidemark.h"

namespace tidemark::test {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

// The lines of the standard output, and the files of the program.
using Results = std::map<std::string, std::multiset<std::string>>;

JobOptions describe_job(const std::string& scenario, std::vector<std::string> environment = {},
                        std::vector<std::string> options = {}) {
  return {.options = std::move(options),
          .command = {RESTART_TEST_PROGRAM, scenario},
          .environment = std::move(environment)};
}

Results collect_results(Job& job) {
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  Results results;
  std::istringstream output(result.output);
  for (std::string line; std::getline(output, line);) results["output"].insert(line);
  EXPECT_THAT(result.output, HasSubstr("rank 1 checksum"));
  for (const char* name : {"gauge-0", "gauge-1", "gauge-2", "messages"}) {
    results[name].insert(read_file(job.get_path() / name));
  }
  return results;
}

Results run_undisturbed(const std::string& scenario, std::vector<std::string> environment = {}) {
  Job job(describe_job(scenario, std::move(environment), {"--restart", "phases"}));
  return collect_results(job);
}

size_t count_occurrences(const std::string& text, const std::string& pattern) {
  size_t count = 0;
  for (size_t offset = 0; (offset = text.find(pattern, offset)) != std::string::npos; ++offset) {
    ++count;
  }
  return count;
}

// The parameters are the scenario and --max-replay-time.
using KilledProcess = ::testing::TestWithParam<std::tuple<std::string, std::string>>;

TEST_P(KilledProcess, ContinuesFromEachPointOfTwoSteps) {
  const auto& [scenario, max_replay_time] = GetParam();
  Job job(describe_job(scenario, {"KILL_POINTS=5,1,12"}, {"--max-replay-time", max_replay_time}));
  EXPECT_EQ(collect_results(job), run_undisturbed(scenario));
  EXPECT_THAT(job.read_error_output(),
              AllOf(HasSubstr("restart count 12\n"), Not(HasSubstr("not protected"))));
}

INSTANTIATE_TEST_SUITE_P(Scenarios, KilledProcess,
                         ::testing::Combine(::testing::Values("row_stencil", "column_stencil",
                                                              "threaded_stencil", "message_queue",
                                                              "region_cycles"),
                                            ::testing::Values("0.05", "600")),
                         [](const auto& info) {
                           return std::get<0>(info.param) + (std::get<1>(info.param) == "600"
                                                                 ? "_long_replay"
                                                                 : "_short_replay");
                         });

TEST(Restart, ContinuesBeforeTheFirstCommitAndAfterTheLast) {
  Job job(describe_job("region_cycles", {"KILL_POINTS=0,20,2"}));
  EXPECT_EQ(collect_results(job), run_undisturbed("region_cycles"));
  EXPECT_THAT(job.read_error_output(), HasSubstr("restart count 2\n"));
}

TEST(Restart, ReplaysTheRestartCountsThatEarlierProcessesSaw) {
  const ProcessResult result = run_job(describe_job("restart_counts", {"KILL_POINTS=0,1,3"}));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output,
            "before 0\nafter 1\nbefore 1\nafter 2\nbefore 2\nafter 3\nbefore 3\nafter 3\n");
}

TEST(Restart, RepeatsTheTimeoutsOnWhichAnOutputDepends) {
  const ProcessResult result = run_job(describe_job("timeout_counts", {"KILL_POINTS=0,1,5"}));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, "timeout 1\ntimeout 2\ntimeout 3\nacquired\n");
  EXPECT_THAT(result.error_output, HasSubstr("restart count 5\n"));
}

TEST(Restart, ReplaysEvictedPages) {
  const std::vector<std::string> size{"ROW_COUNT=1500", "STEP_COUNT=4"};
  Job job(describe_job("column_stencil", {size[0], size[1], "KILL_POINTS=9,5,2"},
                       {"--memory-limit", "200M"}));
  EXPECT_EQ(collect_results(job), run_undisturbed("column_stencil", size));
  EXPECT_THAT(job.read_error_output(), HasSubstr("restart count 2\n"));
}

TEST(Restart, ReplaysAnOpenedPageThatChangedWhileItWasEvicted) {
  const ProcessResult result =
      run_job(describe_job("changed_page", {"KILL_POINTS=0,1,1"}, {"--memory-limit", "96M"}));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, "7 5\n");
  EXPECT_THAT(result.error_output, HasSubstr("restart count 1\n"));
}

TEST(Restart, LogsAnUnchangedPageOnceHoweverOftenItIsEvicted) {
  Job job(describe_job("reread_table", {"KILL_POINTS=0,1,1"},
                       {"--memory-limit", "128M", "--max-replay-time", "600"}));
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, "0 0 1 1 2 2 ");
  EXPECT_THAT(result.error_output, HasSubstr("restart count 1\n"));
  const nlohmann::json checkpoints = job.read_report()["nodes"][1]["checkpoints"];
  EXPECT_LT(checkpoints["input_log_bytes"], 2 * (48 << 20)) << checkpoints;
}

using FailedNode = ::testing::TestWithParam<int>;

TEST_P(FailedNode, ItsRankContinuesOnAnotherNode) {
  Job job(describe_job("row_stencil", {"AWAITS_STOP=1"}));
  job.wait_for_output("rank 1 step 8");
  job.signal_node(1, GetParam());
  write_file(job.get_path() / "stop", "");
  job.wait_for_output("rank 1 step 9");
  job.signal_node(1, SIGCONT);
  EXPECT_EQ(collect_results(job), run_undisturbed("row_stencil"));
  EXPECT_THAT(job.read_error_output(), HasSubstr("restart count 1\n"));
}

INSTANTIATE_TEST_SUITE_P(Signals, FailedNode, ::testing::Values(SIGKILL, SIGSTOP));

TEST(Restart, DivergenceLosesTheRankAndNamesTheDifference) {
  const ProcessResult result = run_job(describe_job("timestamp_counter", {"KILL_POINTS=1,1,1"}));
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.error_output,
              AllOf(HasSubstr("rank 1"), HasSubstr("diverged at commit 2"),
                    HasSubstr("bytes 0 to 23 of region \"timestamps\""), HasSubstr("RDTSC")));
}

TEST(Restart, RestartableRankStartsInMainAfterADivergence) {
  const ProcessResult result =
      run_job(describe_job("timestamp_counter", {"KILL_POINTS=1,99,1",
                                                 "INIT_FLAGS=" + std::to_string(TDM_RESTARTABLE)}));
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, AllOf(HasSubstr("diverged at commit 2"), HasSubstr("main"),
                                         HasSubstr("has finished, but the result of rank 1")));
}

TEST(Restart, UnprotectedRankSaysWhyOnceAndRuns) {
  const ProcessResult result =
      run_job(describe_job("open_socket", {}, {"--max-replay-time", "0.05"}));
  EXPECT_EQ(result.exit_status, 0) << result;
  const std::string prefix = "rank 1 is not protected: ";
  EXPECT_EQ(count_occurrences(result.error_output, prefix + "the program called socketpair"), 1)
      << result;
  EXPECT_LE(count_occurrences(result.error_output, prefix + "descriptor"), 1) << result;
}

TEST(Restart, UnprotectedRankIsLostWithItsReason) {
  const ProcessResult result = run_job(describe_job("open_socket", {"KILL_POINTS=5,1,1"}));
  EXPECT_NE(result.exit_status, 0);
  EXPECT_GE(count_occurrences(result.error_output, "socket"), 2) << result;
}

}  // namespace
}  // namespace tidemark::test
