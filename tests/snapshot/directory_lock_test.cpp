#include "snapshot/directory_lock.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "support/process.h"

namespace tidemark::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Result = DirectoryLock::Result;

constexpr uint64_t kFirstJobId = 1;
constexpr uint64_t kSecondJobId = 2;
constexpr auto kShortLeaseLength = 200ms;
// It outlasts each test.
constexpr auto kLongLeaseLength = 1h;

void wait_for_condition(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(2ms);
  }
}

class DirectoryLockTest : public testing::Test {
 protected:
  ~DirectoryLockTest() override { kill_holder(); }

  // The file locks of later holders do not conflict with those of earlier ones.
  void change_host() const { fs::remove(path_ / "lock"); }

  // Forks a process that takes a shared lock, and stops it. When continued, it exits with 0 once it
  // is superseded, provided that its lease has not been renewed.
  void start_paused_holder(std::chrono::milliseconds lease_length) {
    holder_id_ = ::fork();
    if (holder_id_ == 0) {
      DirectoryLock lock(path_, kFirstJobId, lease_length);
      if (lock.try_lock_shared() != Result::locked) ::_exit(1);
      ::raise(SIGSTOP);
      const BootClock::time_point wake_time = BootClock::now();
      while (!lock.get_lease()->is_superseded) std::this_thread::sleep_for(1ms);
      ::_exit(lock.get_lease()->deadline.load() < wake_time ? 0 : 2);
    }
    int status = 0;
    ::waitpid(holder_id_, &status, WUNTRACED);
    ASSERT_TRUE(WIFSTOPPED(status));
  }

  void kill_holder() {
    if (holder_id_ == 0) return;
    ::kill(holder_id_, SIGKILL);
    ::waitpid(std::exchange(holder_id_, 0), nullptr, 0);
  }

  TemporaryDirectory directory_;
  const fs::path path_ = directory_.get_path() / "undo";
  pid_t holder_id_ = 0;
};

TEST_F(DirectoryLockTest, ReleasedLockIsAvailableAtOnceOnAnotherHost) {
  EXPECT_EQ(DirectoryLock(path_, kFirstJobId, kLongLeaseLength).try_lock_shared(), Result::locked);
  change_host();
  DirectoryLock successor(path_, kSecondJobId);
  wait_for_condition([&] { return successor.try_lock_exclusive() == Result::locked; });
}

TEST_F(DirectoryLockTest, KilledHolderOnSameHostIsNotAwaited) {
  start_paused_holder(kLongLeaseLength);
  DirectoryLock successor(path_, kSecondJobId);
  EXPECT_EQ(successor.try_lock_exclusive(), Result::in_use);
  kill_holder();
  EXPECT_EQ(successor.try_lock_exclusive(), Result::locked);
}

TEST_F(DirectoryLockTest, HolderOnAnotherHostExcludesSuccessorUntilItsDeadline) {
  DirectoryLock holder(path_, kFirstJobId, kShortLeaseLength);
  ASSERT_EQ(holder.try_lock_shared(), Result::locked);
  change_host();
  DirectoryLock successor(path_, kSecondJobId);
  Result result = Result::awaiting_expiry;
  wait_for_condition(
      [&] { return (result = successor.try_lock_exclusive()) != Result::awaiting_expiry; });
  // An overloaded machine can delay the renewal beyond the lease.
  if (result == Result::locked) {
    EXPECT_LT(holder.get_lease()->deadline.load(), BootClock::now());
  }
}

TEST_F(DirectoryLockTest, PausedHolderOnAnotherHostIsSupersededAfterItsLease) {
  const BootClock::time_point start_time = BootClock::now();
  start_paused_holder(kShortLeaseLength);
  change_host();
  DirectoryLock successor(path_, kSecondJobId, kLongLeaseLength);
  EXPECT_EQ(successor.try_lock_exclusive(), Result::awaiting_expiry);
  wait_for_condition([&] { return successor.try_lock_exclusive() == Result::locked; });
  EXPECT_GE(BootClock::now() - start_time, kShortLeaseLength);
  ::kill(holder_id_, SIGCONT);
  int status = -1;
  ::waitpid(std::exchange(holder_id_, 0), &status, 0);
  EXPECT_EQ(status, 0);

  ASSERT_EQ(successor.try_lock_shared(), Result::locked);
  EXPECT_THROW(DirectoryLock(path_, kFirstJobId).try_lock_shared(), SupersededJob);
  EXPECT_EQ(DirectoryLock(path_, kSecondJobId).try_lock_shared(), Result::locked);
}

TEST_F(DirectoryLockTest, ExclusiveHolderOnAnotherHostExcludesBothKinds) {
  DirectoryLock holder(path_, kFirstJobId, kLongLeaseLength);
  ASSERT_EQ(holder.try_lock_exclusive(), Result::locked);
  change_host();
  EXPECT_NE(DirectoryLock(path_, kSecondJobId).try_lock_exclusive(), Result::locked);
  EXPECT_NE(DirectoryLock(path_, kSecondJobId).try_lock_shared(), Result::locked);
}

TEST_F(DirectoryLockTest, JobWithoutRecordIsSupersededAfterItsExclusiveLock) {
  EXPECT_EQ(DirectoryLock(path_, kFirstJobId).try_lock_exclusive(), Result::locked);
  wait_for_condition(
      [&] { return DirectoryLock(path_, kSecondJobId).try_lock_exclusive() == Result::locked; });
  DirectoryLock late_holder(path_, kFirstJobId);
  EXPECT_THROW(wait_for_condition([&] { return late_holder.try_lock_shared() == Result::locked; }),
               SupersededJob);
}

TEST_F(DirectoryLockTest, FileLockOfLostHostExpires) {
  DirectoryLock successor(path_, kSecondJobId, kLongLeaseLength, {}, kShortLeaseLength);
  // An NFS 3 server keeps such a lock, which is not that of a holder on this host.
  const FileDescriptor file(::open((path_ / "lock").c_str(), O_RDWR));
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_len = 1
  };
  ASSERT_EQ(::fcntl(file.get(), F_OFD_SETLK, &lock), 0);
  EXPECT_EQ(successor.try_lock_exclusive(), Result::in_use);
  wait_for_condition([&] { return successor.try_lock_exclusive() == Result::locked; });
}

TEST_F(DirectoryLockTest, FileLockOfPausedHolderOnSameHostNeverExpires) {
  start_paused_holder(kShortLeaseLength);
  DirectoryLock successor(path_, kSecondJobId, kLongLeaseLength, {}, kShortLeaseLength);
  EXPECT_EQ(successor.try_lock_exclusive(), Result::in_use);
  std::this_thread::sleep_for(2 * kShortLeaseLength);
  EXPECT_EQ(successor.try_lock_exclusive(), Result::in_use);
}

TEST_F(DirectoryLockTest, LeaseIsRenewedInMovedDirectory) {
  DirectoryLock holder(path_, kFirstJobId, kShortLeaseLength);
  ASSERT_EQ(holder.try_lock_shared(), Result::locked);
  fs::rename(path_, directory_.get_path() / "moved");
  const BootClock::time_point deadline = BootClock::now() + kShortLeaseLength;
  wait_for_condition([&] { return holder.get_lease()->deadline.load() > deadline; });
  EXPECT_FALSE(holder.get_lease()->is_deleted);
}

}  // namespace
}  // namespace tidemark::test
