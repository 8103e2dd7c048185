#include "membership/service/pause_monitor.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

namespace tidemark::membership {
namespace {

using namespace std::chrono_literals;

// Exits with 0 once the monitor has reported a pause of at least 200 ms.
[[noreturn]] void wait_for_pause() {
  PauseMonitor monitor;
  while (true) {
    for (const auto length : monitor.take_pauses()) {
      if (length >= 200ms) ::_exit(0);
    }
    std::this_thread::sleep_for(10ms);
  }
}

TEST(PauseMonitor, ReportsAStoppedProcess) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP() << "no schedstat";
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) wait_for_pause();
  // A pause that precedes the monitor's first sample is not measured, so pauses are repeated.
  int status = -1;
  for (int round = 0; round < 100; ++round) {
    std::this_thread::sleep_for(100ms);
    if (::waitpid(child, &status, WNOHANG) == child) break;
    ::kill(child, SIGSTOP);
    std::this_thread::sleep_for(400ms);
    ::kill(child, SIGCONT);
  }
  if (status == -1) {
    ::kill(child, SIGKILL);
    ::waitpid(child, &status, 0);
  }
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tidemark::membership
