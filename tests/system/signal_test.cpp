// Signals to a launcher, to a machine's processes and to single workers.
#include <fmt/format.h>

#include <csignal>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

void expect_closed_files(const Job& job) {
  for (unsigned rank = 0; rank < 3; ++rank) {
    EXPECT_EQ(read_file(job.get_path() / fmt::format("rank-{}.closed", rank)), "closed") << rank;
  }
}

// The parameter is the workers' reaction to SIGTERM; see handle_sigterm().
class MachineShutdown : public testing::TestWithParam<std::string> {};

TEST_P(MachineShutdown, IsTheLossOfOneMachine) {
  Job job({.command = {kWorker, "run_until_stopped", "1", GetParam()}});
  job.wait_for_output("is running");
  const pid_t worker = wait_for_worker(job, 1);
  ASSERT_TRUE(job.signal_node(1, SIGTERM));
  job.wait_for_output("node 1 received signal 15");
  wait_for_worker(job, 1, worker);
  expect_job_to_finish(job);
  // Only a rank without automatic restart runs its handler.
  EXPECT_EQ(std::filesystem::exists(job.get_path() / "rank-1.closed"),
            !TIDEMARK_TEST_HAS_RESTART && GetParam().starts_with("exit"));
}

INSTANTIATE_TEST_SUITE_P(, MachineShutdown,
                         testing::Values("default", "ignore", "exit_0", "exit_1", "finalize"),
                         [](const auto& information) { return information.param; });

TEST(Signals, WorkerThatFinalizesOnSigtermBeforeItsNodeStopsCommitsNothing) {
  Job job({.command = {kWorker, "run_until_stopped", "1", "finalize_at_once"}});
  job.wait_for_output("is running");
  const pid_t worker = wait_for_worker(job, 1);
  ASSERT_EQ(::kill(worker, SIGTERM), 0);
  ::usleep(20'000);
  ASSERT_TRUE(job.signal_node(1, SIGTERM));
  wait_for_worker(job, 1, worker);
  expect_job_to_finish(job);
}

TEST(Signals, WorkerThatGetsSigtermBeforeItsNodeRestarts) {
  Job job({.command = {kWorker, "run_until_stopped", "1"}});
  job.wait_for_output("is running");
  const pid_t worker = wait_for_worker(job, 1);
  ASSERT_EQ(::kill(worker, SIGTERM), 0);
  wait_for_worker(job, 1, worker);
  ASSERT_EQ(::kill(job.get_node_process_id(1), SIGTERM), 0);
  job.wait_for_output("node 1 received signal 15");
  expect_job_to_finish(job);
}

TEST(Signals, SigintToOneNodeEndsTheJob) {
  Job job({.command = {kWorker, "run_until_stopped", "1", "exit_1"}});
  job.wait_for_output("is running");
  ASSERT_EQ(::kill(job.get_node_process_id(1), SIGINT), 0);
  EXPECT_EQ(job.wait_for_exit().exit_status, 128 + SIGINT);
  expect_closed_files(job);
  expect_no_leftovers(job);
}

TEST(Signals, SigtermToEveryNodeEndsTheJob) {
  Job job({.command = {kWorker, "run_until_stopped", "1"}});
  job.wait_for_output("is running");
  for (const int number : {SIGSTOP, SIGTERM, SIGCONT}) {
    for (unsigned node = 0; node < 3; ++node) ASSERT_TRUE(job.signal_node(node, number));
  }
  EXPECT_EQ(job.wait_for_exit().exit_status, 128 + SIGTERM);
  expect_no_leftovers(job);
}

TEST(Signals, WorkersCloseTheirFilesWhenEveryNodeGetsSigterm) {
  Job job({.command = {kWorker, "run_until_stopped", "1", "exit_0"}});
  job.wait_for_output("is running");
  for (const int number : {SIGSTOP, SIGTERM, SIGCONT}) {
    for (unsigned node = 0; node < 3; ++node) ASSERT_TRUE(job.signal_node(node, number));
  }
  EXPECT_EQ(job.wait_for_exit().exit_status, 128 + SIGTERM);
  expect_closed_files(job);
}

TEST(Signals, WrappedWorkersCloseTheirFilesWhenTheLauncherIsTerminated) {
  Job job({.command = wrap_worker(R"("$@"; exit)", {"run_until_stopped", "1", "exit_0"})});
  job.wait_for_output("is running");
  job.send_signal(SIGTERM);
  EXPECT_EQ(job.wait_for_exit().exit_status, 128 + SIGTERM);
  expect_closed_files(job);
  expect_no_leftovers(job);
}

bool is_stopped(pid_t process_id) {
  return read_file(fmt::format("/proc/{}/status", process_id)).find("State:\tT") !=
         std::string::npos;
}

TEST(Signals, SigtstpSuspendsTheWholeJob) {
  Job job({.command = {kWorker, "run_until_stopped", "1"}});
  job.wait_for_output("is running");
  job.send_signal(SIGTSTP);
  for (const pid_t process_id :
       {job.get_process_id(), job.get_node_process_id(1), wait_for_worker(job, 2)}) {
    job.wait_for_condition([&] { return is_stopped(process_id); }, "a stopped process");
  }
  job.send_signal(SIGCONT);
  expect_job_to_finish(job);
}

TEST(Signals, TerminalSignalsReachANodeThatAScriptHasStarted) {
  const TemporaryDirectory directory;
  Process script(directory,
                 {"bash", "-c", R"("$@"; echo "status $?")", "script", get_tidemark_executable(),
                  "node", "--hosts", get_private_host(0), "--node-index=0", "--replicas=1", "--",
                  kWorker, "run_until_stopped", "1"});
  script.wait_for_output("is running");
  const pid_t worker = std::stoi(read_file(directory.get_path() / "rank-0.pid"));
  ASSERT_EQ(::kill(-script.get_process_id(), SIGTSTP), 0);
  script.wait_for_condition(
      [&] { return std::ranges::all_of(directory.find_processes(), is_stopped); },
      "the suspension");
  ASSERT_EQ(::kill(-script.get_process_id(), SIGCONT), 0);
  script.wait_for_condition([&] { return !is_stopped(worker); }, "the continuation");
  ASSERT_EQ(::kill(-script.get_process_id(), SIGINT), 0);
  EXPECT_THAT(script.wait_for_exit().output, HasSubstr("status 130"));
  expect_no_leftovers(directory);
}

TEST(Signals, SigintEndsTheScriptThatStartedTheLauncher) {
  const TemporaryDirectory directory;
  Process script(directory, {"env", "--default-signal=INT", "bash", "-c", R"("$@"; echo continued)",
                             "script", get_tidemark_executable(), "run", "--nodes=2", "--", kWorker,
                             "run_until_stopped", "1"});
  script.wait_for_output("is running");
  ASSERT_EQ(::kill(-script.get_process_id(), SIGINT), 0);
  const ProcessResult result = script.wait_for_exit();
  EXPECT_EQ(result.exit_status, 128 + SIGINT);
  EXPECT_THAT(result.output, testing::Not(HasSubstr("continued")));
  expect_no_leftovers(directory);
}

TEST(Wrapper, KilledProgramRestarts) {
  for (const char* script : {R"("$@"; exit)", R"("$@"; true)", R"("$@" | tee log-$TIDEMARK_RANK)",
                             R"("$@" || exit 1)", R"("$@" || exit 2)"}) {
    SCOPED_TRACE(script);
    Job job({.command = wrap_worker(script, {"run_until_stopped", "1"})});
    job.wait_for_output("is running");
    const pid_t worker = wait_for_worker(job, 0);
    ASSERT_EQ(::kill(worker, SIGKILL), 0);
    wait_for_worker(job, 0, worker);
    expect_job_to_finish(job);
  }
}

TEST(Wrapper, KilledProgramRestartsUnverifiedIfItsWrapperHasWorkLeft) {
  if (!TIDEMARK_TEST_HAS_RESTART) GTEST_SKIP() << "this build has no automatic restart";
  for (const char* script : {R"("$@"; echo done)", R"("$@" | cat)"}) {
    SCOPED_TRACE(script);
    Job job({.command = wrap_worker(script, {"run_until_stopped", "1"})});
    job.wait_for_output("is running");
    const pid_t worker = wait_for_worker(job, 0);
    ASSERT_EQ(::kill(worker, SIGKILL), 0);
    wait_for_worker(job, 0, worker);
    write_file(job.get_path() / "stop", "");
    const ProcessResult result = job.wait_for_exit();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.output, HasSubstr("passed\n"));
    EXPECT_THAT(result.error_output, HasSubstr("rank 0 is unverified: its wrapper did not finish"));
    expect_no_leftovers(job);
  }
}

ProcessResult run_in_pipeline(const std::string& exit_method,
                              const std::string& restart_mode = "auto") {
  // AddressSanitizer would otherwise handle the signals itself.
  return run_job({.options = {"--restart", restart_mode},
                  .command = wrap_worker(R"(ulimit -c 0; "$@" | tee log-$TIDEMARK_RANK)",
                                         {"end_process_once", exit_method}),
                  .environment = {"ASAN_OPTIONS=handle_segv=0:handle_sigfpe=0"}});
}

TEST(Wrapper, HiddenExitOrCrashEndsTheJob) {
  for (const auto& [method, expected_status, expected_message] :
       {std::tuple{"exit", 3, "rank 1 exited with status 3"},
        {"_exit", 1, "rank 1 exited without completing tdm_finalize_worker"},
        {"quick_exit", 1, "rank 1 exited with status 1"},
        {"abort", 128 + SIGABRT, "rank 1 was terminated by signal 6"},
        {"segfault", 128 + SIGSEGV, "rank 1 was terminated by signal 11"},
        {"handler", 128 + SIGFPE, "rank 1 was terminated by signal 8"}}) {
    const ProcessResult result = run_in_pipeline(method);
    EXPECT_EQ(result.exit_status, expected_status) << method;
    EXPECT_THAT(result.error_output, HasSubstr(expected_message));
  }
}

TEST(Wrapper, OnlyAKillRestartsAProgramThatHasFinalized) {
  expect_silent_success(run_in_pipeline("_exit_after_finalization"));
  // A replay would repeat the program's kill of itself.
  const ProcessResult result = run_in_pipeline("kill_after_finalization", "phases");
  expect_success(result);
  EXPECT_THAT(result.error_output, HasSubstr("the worker of rank 1 failed"));
}

TEST(Wrapper, ErrorOfTheProgramEndsTheJob) {
  const ProcessResult result =
      run_job({.command = wrap_worker(R"("$@"; exit)", {"exit_while_others_wait", "2", "1"})});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("rank 2 exited with status 1"));
}

}  // namespace
}  // namespace tidemark::test
