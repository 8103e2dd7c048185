#pragma once

#include <chrono>
#include <mutex>
#include <thread>
#include <vector>

namespace tidemark::membership {

// Measures the times for which this process did not run although it was not waiting for a core:
// SIGSTOP, a frozen cgroup, or a suspended virtual machine. Its own thread only sleeps, so a busy
// or blocked event loop is not mistaken for a pause. Measures nothing on a kernel without
// /proc/thread-self/schedstat, where a pause cannot be distinguished from CPU starvation.
class PauseMonitor {
 public:
  PauseMonitor();

  // The lengths of the pauses that have ended since the previous call. Thread-safe.
  std::vector<std::chrono::nanoseconds> take_pauses();

 private:
  void measure_pauses(const std::stop_token& token);

  std::mutex mutex_;
  std::vector<std::chrono::nanoseconds> pauses_;
  std::jthread thread_;
};

}  // namespace tidemark::membership
