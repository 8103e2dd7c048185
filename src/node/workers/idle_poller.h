#pragma once

#include <atomic>
#include <chrono>
#include <thread>
#include <vector>

namespace tidemark {

// Keeps processors from halting while a job synchronizes. A hypervisor can take many milliseconds
// to resume a halted one, at each hop of a message. The threads have the policy SCHED_IDLE, so any
// other thread preempts them. See journal/decisions/idle-polling.md.
class IdlePoller {
 public:
  // Starts one thread on each of `cores`, which polls for `duration` after each request.
  IdlePoller(const std::vector<int>& cores, std::chrono::milliseconds duration);
  ~IdlePoller();

  bool has_threads() const { return !threads_.empty(); }
  void record_request();
  // The threads that do not sleep.
  size_t count_polling_threads() const { return polling_thread_count_; }

 private:
  void run_thread(int core);

  const std::chrono::milliseconds duration_;
  // The threads share no lock with others, because they may not run for a long time.
  std::atomic<uint32_t> request_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> polling_thread_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace tidemark
