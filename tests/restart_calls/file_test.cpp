#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <thread>

#include "common/posix.h"
#include "restart_calls/call_log_fixture.h"

namespace tidemark::test {
namespace {

class OpenFileTest : public CallLogTest, public testing::WithParamInterface<const char*> {};

TEST_P(OpenFileTest, IsRestoredExactly) {
  point_stride_ = 1;
  expect_identical_files(GetParam());
}

INSTANTIATE_TEST_SUITE_P(CallLog, OpenFileTest,
                         testing::Values("rename_open_files", "link_open_files",
                                         "unlink_open_files", "rename_working_directory",
                                         "checkpoint_in_temporary_directory", "lock_file_ranges",
                                         "overwrite_mapped_library", "remove_mapped_files"),
                         [](const auto& info) { return info.param; });

class SharedFileSystemTest : public CallLogTest {
 protected:
  SharedFileSystemTest() { fs::create_directory(synced_directory_); }

  // Reverts each file to its contents at the last fdatasync().
  void discard_cached_writes() {
    for (const fs::directory_entry& entry : fs::directory_iterator(files_)) {
      const fs::path synced_path = synced_directory_ / entry.path().filename();
      write_file(entry.path(), fs::exists(synced_path) ? read_file(synced_path) : "");
    }
  }

  void clear_synced_files() {
    fs::remove_all(synced_directory_);
    fs::create_directory(synced_directory_);
  }

  fs::path synced_directory_ = directory_.get_path() / "synced";
};

TEST_F(SharedFileSystemTest, NoWriteIsLostWithTheCacheOfTheFailedHost) {
  point_stride_ = 1;
  for (const char* scenario : {"grow_one_file", "write_runs", "append_to_files"}) {
    SCOPED_TRACE(scenario);
    ASSERT_EQ(record_scenario(scenario).exit_status, 0);
    const Files expected_files = read_files();
    clear_synced_files();
    kill_at_each_point(
        scenario, [&] { discard_cached_writes(); },
        [&] {
          EXPECT_EQ(read_files(), expected_files);
          clear_synced_files();
        });
  }
}

TEST_F(SharedFileSystemTest, AReplayDoesNotCrossAFailedSync) {
  write_file(directory_.get_path() / "sync_error", "");
  ASSERT_EQ(record_scenario("grow_one_file").exit_status, 0);
  expect_failure(restore_process(), kReplayFailedStatus, "log.txt failed");
}

TEST_F(CallLogTest, AnAbsentWorkingDirectoryIsNamed) {
  ASSERT_EQ(record_scenario("checkpoint_in_temporary_directory", 0).exit_status, kKilledStatus);
  fs::remove_all(files_ / "step.tmp");
  expect_failure(restore_process(), kReplayFailedStatus, "/step.tmp' is not accessible");
}

TEST_F(CallLogTest, ARestoredMappingBelongsToItsFile) {
  ASSERT_EQ(record_scenario("map_input_files", 0).exit_status, kKilledStatus);
  std::fstream(files_ / "shared.bin") << "s";
  const ProcessResult result = restore_process();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(files_ / "result.txt"), "spbb");
}

TEST_F(CallLogTest, AnAppendIsNotConfusedWithEqualOnesOfOtherProcesses) {
  const std::string line = "step 0\n";
  int ambiguous_point_count = 0;
  for (int point = 0; point < 6; ++point) {
    SCOPED_TRACE(testing::Message() << "kill point " << point);
    ASSERT_EQ(record_scenario("append_to_shared_file", point).exit_status, kKilledStatus);
    std::ofstream(files_ / "shared.txt", std::ios::app) << line << line;
    const ProcessResult result = restore_process();
    if (result.exit_status == 0) {
      EXPECT_EQ(read_file(files_ / "shared.txt"),
                "step 0\nstep 0\nstep 0\nstep 1\nstep 2\nstep 3\n");
    } else {
      expect_failure(result, kReplayFailedStatus, "does not show whether that write has happened");
      ++ambiguous_point_count;
    }
  }
  // Only the two between the intent and the result.
  EXPECT_EQ(ambiguous_point_count, 2);
}

TEST_F(CallLogTest, ARestoreDoesNotContinueWithoutARecordLock) {
  ASSERT_EQ(record_scenario("lock_file_ranges", 0).exit_status, kKilledStatus);
  // /proc/locks names no process for such a lock, as for one of another host.
  const FileDescriptor file(::open((files_ / "locked.txt").c_str(), O_WRONLY | O_CLOEXEC));
  const struct flock range { .l_type = F_WRLCK, .l_whence = SEEK_SET };
  ASSERT_EQ(::fcntl(file.get(), F_OFD_SETLK, &range), 0);
  expect_failure(restore_process(), kReplayFailedStatus, "locked.txt for 3 s");
}

TEST_F(CallLogTest, OnlyAnHdf5FileContinuesWithoutALockOfAnotherHost) {
  const Command other_host{"unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"};
  if (!can_run_under(other_host)) GTEST_SKIP() << "it needs namespaces";
  ASSERT_EQ(record_scenario("lock_whole_file", 0).exit_status, kKilledStatus);
  const FileDescriptor file(::open((files_ / "locked.bin").c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_EQ(::flock(file.get(), LOCK_EX), 0);
  prefix_ = other_host;
  expect_failure(restore_process(), kReplayFailedStatus, "locked.bin for 3 s");
  write_file(files_ / "locked.bin", std::string(1024, 'u') + "\x89HDF\r\n\x1a\n");
  const ProcessResult result = restore_process();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(CallLogTest, ALargeFileIsRestoredAfterItsRemoval) {
  expect_identical_files("unlink_large_file");
}

TEST_F(SharedFileSystemTest, AnUnlinkedFileThatAnotherHostMayHaveOpenIsNotCopied) {
  expect_failure(record_scenario("unlink_after_commit"), kRefusedStatus,
                 "another host may have open");
}

TEST_F(SharedFileSystemTest, ACopyOfAnUnlinkedInputIsReadOnlyUntilTheNextGrant) {
  write_file(directory_.get_path() / "input.txt", "ab");
  ASSERT_EQ(record_scenario("read_unlinked_input", 4).exit_status, kKilledStatus);
  expect_failure(restore_process(), kReplayFailedStatus, "another host may have written");
  EXPECT_EQ(read_file(files_ / "result.txt"), "a");
}

TEST_F(SharedFileSystemTest, AnUnlinkedMappingThatAnotherHostMayWriteIsNotCopied) {
  write_file(directory_.get_path() / "input.txt", "ab");
  expect_failure(record_scenario("checkpoint_with_unlinked_mapping"), kRefusedStatus,
                 "another host may write");
}

TEST_F(CallLogTest, AnUnlinkedMappingThatAnotherProcessCanWriteIsNotCopied) {
  const fs::path path = directory_.get_path() / "input.txt";
  for (const bool keeps_descriptor : {true, false}) {
    write_file(path, "ab");
    FileDescriptor writer(::open(path.c_str(), O_RDWR | O_CLOEXEC));
    const Mapping mapping(2, keeps_descriptor ? PROT_READ : PROT_READ | PROT_WRITE, MAP_SHARED,
                          writer.get());
    if (!keeps_descriptor) writer = {};
    expect_failure(record_scenario("checkpoint_with_unlinked_mapping"), kRefusedStatus,
                   "process " + std::to_string(::getpid()) + " can write");
  }
}

TEST_F(CallLogTest, RemovingAMappedFileThatTheProgramCanWriteEndsTheProtection) {
  ASSERT_EQ(record_scenario("remove_mapped_file_and_write").exit_status, 0);
  expect_failure(restore_process(), kReplayFailedStatus, "data.bin, and can write to it");
}

TEST_F(CallLogTest, AReplayKeepsAnotherProgramsChangeOfTheLastWrite) {
  for (const char* scenario : {"overwrite_flag", "extend_flag", "extend_flag_and_poll"}) {
    for (const char* contents : {"0", ""}) {
      ASSERT_EQ(record_scenario(scenario).exit_status, 0);
      write_file(files_ / "flag.txt", contents);
      ASSERT_EQ(restore_process().exit_status, 0);
      EXPECT_EQ(read_file(files_ / "flag.txt"), contents) << scenario;
    }
  }
}

TEST_F(CallLogTest, AWriteWithoutAResultIsNotRepeatedOverOtherBytes) {
  ASSERT_EQ(record_scenario("extend_flag", 2).exit_status, kKilledStatus);
  write_file(files_ / "flag.txt", "2");
  expect_failure(restore_process(), kReplayFailedStatus, "another program has changed");
  EXPECT_EQ(read_file(files_ / "flag.txt"), "2");
}

TEST_F(CallLogTest, ACreationIsRepeatedAlthoughTheFileIsReadOnly) {
  // Without a mapped user, even root has no capabilities.
  if (::geteuid() == 0) prefix_ = {"unshare", "--user"};
  if (!can_run_under(prefix_)) GTEST_SKIP() << "root needs namespaces";
  point_stride_ = 1;
  expect_identical_files("create_read_only_files");
}

TEST_F(CallLogTest, ALargeInstalledLibraryMustBeUnchanged) {
  const fs::path path = directory_.get_path() / "liblarge.so";
  write_file(path, std::string(17 << 20, 'a'));
  ASSERT_EQ(record_scenario("map_installed_library").exit_status, 0);
  EXPECT_EQ(restore_process().exit_status, 0);
  std::fstream(path).seekp(9 << 20) << 'b';
  expect_failure(restore_process(), kReplayFailedStatus, "liblarge.so is absent or has changed");
}

TEST_F(CallLogTest, ARemovalIsNotRepeatedOnALaterFile) {
  for (const std::string scenario : {"remove_request", "rotate_log"}) {
    // After the call, and before its result.
    ASSERT_EQ(record_scenario(scenario, 2).exit_status, kKilledStatus);
    ASSERT_FALSE(fs::exists(files_ / "request.txt"));
    // Birth times have the resolution of a timer tick.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    write_file(files_ / "request.txt", "new");
    Files expected_files{{files_ / "request.txt", "new"}};
    if (scenario == "rotate_log") expected_files[files_ / "rotated.txt"] = "old";
    ASSERT_EQ(restore_process().exit_status, 0);
    EXPECT_EQ(read_files(), expected_files);
  }
}

TEST_F(SharedFileSystemTest, AScratchFileThatNoOtherRankCanKnowIsRestored) {
  point_stride_ = 1;
  expect_identical_files("use_scratch_file");
}

TEST_F(SharedFileSystemTest, AReplacedFileIsNamed) {
  ASSERT_EQ(record_scenario("grow_one_file", 6).exit_status, kKilledStatus);
  // The new file may get the same inode number. Birth times have the resolution of a timer tick.
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  fs::remove(files_ / "log.txt");
  write_file(files_ / "log.txt", "other");
  expect_failure(restore_process(), kReplayFailedStatus, "log.txt was replaced");
  EXPECT_EQ(read_file(files_ / "log.txt"), "other");
}

TEST_F(SharedFileSystemTest, ReplayKeepsAnotherRanksLaterZerosAndTruncation) {
  for (const std::string& contents : {std::string("01\0003", 4), std::string("01")}) {
    ASSERT_EQ(record_scenario("grow_one_file").exit_status, 0);
    write_file(files_ / "log.txt", contents);
    ASSERT_EQ(restore_process().exit_status, 0);
    EXPECT_EQ(read_file(files_ / "log.txt"), contents);
  }
}

}  // namespace
}  // namespace tidemark::test
