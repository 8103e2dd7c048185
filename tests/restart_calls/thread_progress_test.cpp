#include "restart/threads/thread_progress.h"

#include <gtest/gtest.h>
#include <semaphore.h>

#include <functional>
#include <thread>

namespace tidemark {
namespace {

// A virtual machine with steal time has charged no run time for about one wake-up in 2,000.
constexpr int kWakeupCount = 5000;

// The file names a system call only while the thread has no processor.
void wait_until_blocked(int thread_id) {
  for (bool is_blocked = false; !is_blocked;) {
    ::usleep(20);
    for_each_line(FixedMessage("/proc/self/task/{}/syscall", thread_id).get_text(),
                  [&](std::string_view line) { is_blocked = parse_integer(line) == SYS_futex; });
  }
}

// Wakes a thread kWakeupCount times. `read_progress` gets its ID.
void expect_progress_at_every_wakeup(const std::function<ThreadProgress(int)>& read_progress) {
  sem_t request;
  ASSERT_EQ(::sem_init(&request, 0, 0), 0);
  std::atomic<int> thread_id = 0;
  std::atomic<int> wakeup_count = 0;
  const std::jthread thread([&] {
    thread_id = get_real_thread_id();
    for (; wakeup_count <= kWakeupCount; ++wakeup_count) ::sem_wait(&request);
  });
  while (thread_id == 0) std::this_thread::yield();
  wait_until_blocked(thread_id);
  for (int count = 1; count <= kWakeupCount; ++count) {
    const ThreadProgress progress = read_progress(thread_id);
    EXPECT_TRUE(read_progress(thread_id).has_not_run_since(progress)) << "wake-up " << count;
    ::sem_post(&request);
    while (wakeup_count != count) ::usleep(20);
    // The thread may still have its processor.
    EXPECT_FALSE(read_progress(thread_id).has_not_run_since(progress)) << "wake-up " << count;
    wait_until_blocked(thread_id);
    EXPECT_FALSE(read_progress(thread_id).has_not_run_since(progress)) << "wake-up " << count;
  }
  ::sem_post(&request);
}

TEST(ThreadProgress, ChangesWithEveryWakeup) {
  expect_progress_at_every_wakeup(read_thread_progress);
}

TEST(ThreadProgress, ChangesWithEveryWakeupWithoutRunTimeAndTimeSlices) {
  expect_progress_at_every_wakeup([](int thread_id) {
    return ThreadProgress{.run_time_ns = 0, .switch_count = read_context_switch_count(thread_id)};
  });
}

TEST(ThreadProgress, UnknownSwitchCountShowsNoIdleness) {
  const ThreadProgress progress{.run_time_ns = 1};
  EXPECT_FALSE(progress.has_not_run_since(progress));
}

}  // namespace
}  // namespace tidemark
