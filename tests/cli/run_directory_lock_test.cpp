#include "cli/launch/run_directory_lock.h"

#include <gmock/gmock.h>

#include "snapshot/directory_lock.h"
#include "support/process.h"

namespace tidemark::test {
namespace {

TEST(RunDirectoryLock, LauncherOnHostWithoutSharedFileLocksIsDetected) {
  const TemporaryDirectory directory;
  const std::filesystem::path lock_directory = directory.get_path() / ".launcher";
  // Its renewals arrive in time on an overloaded machine too.
  DirectoryLock other_launcher(lock_directory, /*job_id=*/0, std::chrono::seconds(20));
  ASSERT_EQ(other_launcher.try_lock_exclusive(), DirectoryLock::Result::locked);
  // The fork below must not overlap the start of the renewing thread, which a sanitizer's runtime
  // makes with its own locks held.
  const BootClock::time_point first_deadline = other_launcher.get_lease()->deadline;
  wait_until([&] { return other_launcher.get_lease()->deadline.load() != first_deadline; },
             "the first renewal");
  std::filesystem::remove(lock_directory / "lock");
  EXPECT_THAT(
      [&] { RunDirectoryLock(directory.get_path().string()); },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("in use by another job")));
}

}  // namespace
}  // namespace tidemark::test
