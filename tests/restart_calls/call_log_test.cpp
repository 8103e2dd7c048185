#include "restart_calls/call_log_fixture.h"

namespace tidemark::test {
namespace {

class FileOutputTest : public CallLogTest, public testing::WithParamInterface<const char*> {};

TEST_P(FileOutputTest, HappensOnce) {
  if (std::string_view(GetParam()).ends_with("_files")) point_stride_ = 1;
  expect_identical_files(GetParam());
}

INSTANTIATE_TEST_SUITE_P(CallLog, FileOutputTest,
                         testing::Values("append_to_files", "overwrite_files", "rename_files",
                                         "duplicate_descriptors", "use_scratch_file",
                                         "read_input_file", "write_runs"),
                         [](const auto& info) { return info.param; });

TEST_F(CallLogTest, OutputHappensOnceWithTheCallsOfLinux418) {
  prefix_ = {IMITATE_LINUX_4_18};
  point_stride_ = 5;
  expect_identical_files("append_to_files");
}

TEST_F(CallLogTest, AnOpenNetcdfFileEndsIdentical) {
  program_ = NETCDF_TEST_PROGRAM;
  point_stride_ = 7;
  expect_identical_files("");
}

TEST_F(CallLogTest, AStreamThatAWrapperTruncatesEndsIdentical) {
  prefix_ = {"sh", "-c", "exec \"$@\" > files/output.txt", "sh"};
  expect_identical_files("print_steps");
}

TEST_F(CallLogTest, ReplayRepeatsTheStandardOutputSinceTheCheckpoint) {
  prefix_ = {"bash", "-o", "pipefail", "-c", "\"$@\" | cat", "bash"};
  EXPECT_EQ(record_scenario("print_steps", 13).output, "output 0\noutput 1\noutput 2\n");
  EXPECT_EQ(restore_process().output, "output 2\noutput 3\n");
}

TEST_F(CallLogTest, AppendsOfAnotherProcessAreKept) {
  point_stride_ = 1;
  kill_at_each_point(
      "append_to_shared_file",
      [&] { std::ofstream(files_ / "shared.txt", std::ios::app) << "foreign line\n"; },
      [&] {
        std::string text = read_file(files_ / "shared.txt");
        ASSERT_THAT(text, HasSubstr("foreign line\n"));
        EXPECT_EQ(text.erase(text.find("foreign"), 13), "step 0\nstep 1\nstep 2\nstep 3\n");
      });
}

TEST_F(CallLogTest, ReplayKeepsAnotherRanksLaterOverwrite) {
  ASSERT_EQ(record_scenario("overwrite_files").exit_status, 0);
  std::fstream(files_ / "counter.bin") << "replaced";
  ASSERT_EQ(restore_process().exit_status, 0);
  EXPECT_EQ(read_file(files_ / "counter.bin"), "replaced");
}

TEST_F(CallLogTest, AnAbsentOrReplacedOpenFileIsNamed) {
  for (const int kill_point : {6, 30}) {
    ASSERT_EQ(record_scenario("append_to_files", kill_point).exit_status, kKilledStatus);
    fs::rename(files_ / "open_log.txt", files_ / "moved.txt");
    expect_failure(restore_process(), kReplayFailedStatus, "open_log.txt cannot be opened");
    EXPECT_FALSE(fs::exists(files_ / "open_log.txt"));
    write_file(files_ / "open_log.txt", "");
    expect_failure(restore_process(), kReplayFailedStatus, "open_log.txt was replaced");
  }
}

// Returns the prefix of a command that runs on another host. It fails on a shared file system.
Command prepare_other_host(const fs::path& directory) {
  write_file(directory / "boot_id", "another host\n");
  const char* const script =
      "mount --bind boot_id /proc/sys/kernel/random/boot_id && "
      "stat -f -c %T . | grep -qE 'ext|xfs|btrfs|tmpfs|overlay' && exec \"$@\"";
  return {"unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"};
}

TEST_F(CallLogTest, FirstHostLacksTheChangesOnALaterHost) {
  const Command other_host = prepare_other_host(directory_.get_path());
  if (!can_run_under(other_host)) GTEST_SKIP() << "it needs namespaces and a local file system";
  const Command first_host{"sh", "-c", "exec \"$@\" > /dev/null 2>&1", "sh"};
  prefix_ = first_host;
  ASSERT_EQ(record_scenario("replace_file_on_each_host").exit_status, 0);
  write_file(directory_.get_path() / "second", "");
  prefix_ = other_host;
  ASSERT_EQ(restore_process().exit_status, 0);
  write_file(directory_.get_path() / "third", "");
  prefix_ = {};
  expect_failure(restore_process(), kUnverifiedStatus, "state.txt, which the rank has changed");
}

TEST_F(CallLogTest, AnotherHostRefusesALocalOutputFileButReadsALocalInput) {
  const Command other_host = prepare_other_host(directory_.get_path());
  if (!can_run_under(other_host)) GTEST_SKIP() << "it needs namespaces and a local file system";
  // The standard streams of a Process are local files too. Descriptor 7 is never used.
  const Command first_host{"sh", "-c", "exec \"$@\" > /dev/null 2>&1 7>> unused", "sh"};
  prefix_ = first_host;
  ASSERT_EQ(record_scenario("grow_one_file", 6).exit_status, kKilledStatus);
  prefix_ = other_host;
  expect_failure(restore_process(), kReplayFailedStatus, "log.txt is on a local file system");
  prefix_ = first_host;
  ASSERT_EQ(record_scenario("read_input_file", 3).exit_status, kKilledStatus);
  prefix_ = other_host;
  // The program has written that file itself.
  expect_failure(restore_process(), kUnverifiedStatus, "input.txt, which the rank has changed");
  prefix_ = first_host;
  write_file(directory_.get_path() / "input.txt", "abcd");
  ASSERT_EQ(record_scenario("read_provided_input", 3).exit_status, kKilledStatus);
  prefix_ = other_host;
  EXPECT_EQ(restore_process().exit_status, 0);
  EXPECT_EQ(read_file(files_ / "result.txt"), "abcd");

  // Nor does it open such a file again, unless it has rewritten it on this host.
  for (const std::string path : {"scratch.txt", "late.txt"}) {
    prefix_ = first_host;
    fs::remove(directory_.get_path() / "path.txt");
    ASSERT_EQ(record_scenario("reopen_scratch_files").exit_status, 0);
    write_file(directory_.get_path() / "path.txt", path);
    prefix_ = other_host;
    expect_failure(restore_process(), kUnverifiedStatus, path + ", which the rank has changed");
  }
  for (const bool is_present : {true, false}) {
    prefix_ = first_host;
    fs::remove(directory_.get_path() / "path.txt");
    ASSERT_EQ(record_scenario("reopen_scratch_files").exit_status, 0);
    write_file(directory_.get_path() / "path.txt", "scratch.txt O_RDWR");
    if (!is_present) fs::remove(files_ / "scratch.txt");
    prefix_ = other_host;
    expect_failure(restore_process(), kUnverifiedStatus, "scratch.txt, which the rank has changed");
  }

  // A file that is open for writing is an input until the program writes to it.
  write_file(directory_.get_path() / "input.txt", "abcd");
  // The program starts after the next tick of the file system's clock.
  prefix_ = {"sh", "-c", "sleep 0.1; exec \"$@\" > /dev/null 2>&1", "sh"};
  ASSERT_EQ(record_scenario("update_writable_input", 1).exit_status, kKilledStatus);
  prefix_ = other_host;
  EXPECT_EQ(restore_process().exit_status, 0);
  EXPECT_EQ(read_file(directory_.get_path() / "input.txt"), "abcdabcd");
  write_file(directory_.get_path() / "input.txt", "abcd");
  expect_failure(restore_process(), kReplayFailedStatus, "input.txt is on a local file system");
}

TEST_F(CallLogTest, ReplayReturnsTheRecordedValues) {
  // The harness compares each commit's hash, and the log each write's data.
  kill_at_each_point(
      "read_values", [] {}, [] {});
}

TEST_F(CallLogTest, DeadlinesHoldOnAHostWithAnotherUptime) {
  const Command shift_clocks{"unshare", "--user", "--time", "--monotonic", "900000", "--fork"};
  if (!can_run_under(shift_clocks)) GTEST_SKIP() << "time namespaces are unavailable";
  for (const bool is_first_uptime_longer : {false, true}) {
    prefix_ = is_first_uptime_longer ? shift_clocks : Command{};
    ASSERT_EQ(record_scenario("wait_for_deadlines", 1).exit_status, kKilledStatus);
    prefix_ = is_first_uptime_longer ? Command{} : shift_clocks;
    const ProcessResult result = restore_process();
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

TEST_F(CallLogTest, SignalMasksAndIdentifiersWorkAfterARestore) {
  EXPECT_EQ(record_scenario("block_all_signals").exit_status, 0);
  const ProcessResult result = restore_process();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(CallLogTest, ABlockedThreadCanBeCanceledAfterARestore) {
  ASSERT_EQ(record_scenario("cancel_blocked_thread", 1).exit_status, kKilledStatus);
  const ProcessResult result = restore_process();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(CallLogTest, AChildKeepsTheTrapHandlerUntilItExecutesAProgram) {
  const ProcessResult result = record_scenario("clone_with_cleared_handlers");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(CallLogTest, AChildProgramHasItsLibrariesOutsideTheFilteredAddresses) {
  const Command legacy_layout{"setarch", "--addr-compat-layout"};
  if (!can_run_under(legacy_layout)) GTEST_SKIP() << "personality() is unavailable";
  for (const Command& prefix : {Command{}, legacy_layout}) {
    prefix_ = prefix;
    const ProcessResult result = record_scenario("compare_child_library_address");
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

TEST_F(CallLogTest, AThreadSurvivesTheEndOfAWaitWithATemporarySignalMask) {
  for (const char* scenario : {"wait_in_sigwait", "wait_in_sigsuspend", "wait_in_ppoll"}) {
    const ProcessResult result = record_scenario(scenario);
    EXPECT_EQ(result.exit_status, 0) << scenario << result;
  }
}

TEST_F(CallLogTest, ReplayRefusesALogWithAnUnreplayableOperation) {
  for (const auto& [scenario, reason] :
       {std::pair{"write_from_thread", "other than the initial one, called openat"},
        std::pair{"read_large_file", "exceed 1048576 bytes"},
        std::pair{"map_shared_file", "writable shared mapping of"}}) {
    ASSERT_EQ(record_scenario(scenario).exit_status, 0) << scenario;
    expect_failure(restore_process(), kReplayFailedStatus, reason);
  }
}

TEST_F(CallLogTest, ALogThatEndsAtASubprocessIsUnverified) {
  ASSERT_EQ(record_scenario("run_subprocess").exit_status, 0);
  expect_failure(restore_process(), kUnverifiedStatus, "runs a subprocess again");
}

TEST_F(CallLogTest, ACheckpointRestoresProtectionAfterASubprocess) {
  ASSERT_EQ(record_scenario("run_subprocess_before_checkpoint").exit_status, 0);
  EXPECT_EQ(restore_process().exit_status, 0);
  EXPECT_EQ(read_file(files_ / "subprocess.txt"), "once\n");
}

TEST_F(CallLogTest, AnUnusedSocketOrEpollDescriptorIsReplayed) {
  ASSERT_EQ(record_scenario("connect_to_absent_daemon").exit_status, 0);
  const ProcessResult result = restore_process();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(CallLogTest, ACheckpointRefusesWhatCannotBeRestored) {
  expect_failure(record_scenario("keep_child"), kRefusedStatus, "child process");
  expect_failure(record_scenario("keep_socket"), kRefusedStatus, "(socket:");
}

TEST_F(CallLogTest, AnUnusedInheritedPipeIsNoObstacle) {
  prefix_ = {"bash", "-c", "true | \"$@\" 7<&0 < /dev/null", "bash"};
  expect_identical_files("grow_one_file");
}

TEST_F(CallLogTest, DifferentOutputIsADivergence) {
  ASSERT_EQ(record_scenario("write_untrapped_value").exit_status, 0);
  const Files files = read_files();
  expect_failure(restore_process(), kDivergedStatus, "has other data than in the log");
  EXPECT_EQ(read_files(), files);
}

TEST_F(CallLogTest, OnlyTheFirstWriteOfARunHasAnIntent) {
  // Two commits, two intents and the results of the open and 101 writes each have two points.
  EXPECT_EQ(record_scenario("write_untrapped_run", 212).exit_status, 0);
  ASSERT_EQ(record_scenario("write_untrapped_run", 208).exit_status, kKilledStatus);
  expect_failure(restore_process(), kDivergedStatus, "other data than the failed process wrote");
}

TEST_F(CallLogTest, ADetachedReplayNeedsNoFileAndHasNoEffect) {
  for (const char* scenario : {"read_values_of_strict_mode", "rename_files", "overwrite_files",
                               "duplicate_descriptors", "keep_idle_thread"}) {
    const ProcessResult recording = record_scenario(scenario, kNoKill, "record-strict");
    ASSERT_EQ(recording.exit_status, 0) << scenario << recording;
    fs::remove_all(files_);
    const ProcessResult audit = run_program("audit", kNoKill, "");
    EXPECT_EQ(audit.error_output, "audit passed") << scenario;
    EXPECT_EQ(audit.output, "");
    EXPECT_FALSE(fs::exists(files_));
  }
}

TEST_F(CallLogTest, AWokenThreadIsAnEventBeforeItRuns) {
  expect_failure(record_scenario("wake_thread_before_commit", kNoKill, "record-strict"),
                 kUnreproducibleStatus, "a second thread");
}

TEST_F(CallLogTest, AThreadThatWaitsInTheFaultHandlerIsNotIdle) {
  const ProcessResult result = record_scenario("block_thread_in_fault_handler");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(CallLogTest, ASignalDuringACheckpointIsAnEvent) {
  expect_failure(record_scenario("signal_thread_during_checkpoint", kNoKill, "record-strict"),
                 kUnreproducibleStatus, "handled signal 12");
}

TEST_F(CallLogTest, StrictModeNamesEachUnreproducibleEvent) {
  for (const auto& [scenario, reason] :
       {std::pair{"run_subprocess", "process"}, std::pair{"start_thread", "thread"},
        std::pair{"wake_idle_thread", "a second thread"},
        std::pair{"handle_signal", "handled signal 10"},
        std::pair{"read_timestamp", "time-stamp counter"},
        std::pair{"map_private_file", "mapped.bin"}, std::pair{"keep_mapped_file", "mapped.bin"},
        std::pair{"map_shared_file", "mapped.bin"}, std::pair{"make_unlisted_call", "number 140"},
        std::pair{"make_inline_call", "number 124"}}) {
    SCOPED_TRACE(scenario);
    expect_failure(record_scenario(scenario, kNoKill, "record-strict"), kUnreproducibleStatus,
                   reason);
  }
}

}  // namespace
}  // namespace tidemark::test
