#include "restart/threads/thread_progress.h"

#include <gtest/gtest.h>
#include <semaphore.h>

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

TEST(ThreadProgress, ChangesWithEveryWakeup) {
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
    const ThreadProgress progress = read_thread_progress(thread_id);
    ::sem_post(&request);
    while (wakeup_count != count) ::usleep(20);
    wait_until_blocked(thread_id);
    EXPECT_NE(read_thread_progress(thread_id), progress) << "wake-up " << count;
  }
  ::sem_post(&request);
}

}  // namespace
}  // namespace tidemark
