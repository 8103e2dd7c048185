// Shows an OpenMP team that one of its threads waits for the job: for its node, another rank or a
// file system. Such a wait can span a recovery, and does not depend on the team's other threads.
#pragma once

#include <atomic>
#include <cstdint>

namespace tidemark {

// A clock that only the team's waiting threads advance.
inline constinit std::atomic<uint64_t> job_wait_time = 1;
// Receives `job_wait_time` at the start of the calling thread's wait, and 0 at its end. It is null
// outside a team.
inline constinit thread_local std::atomic<uint64_t>* job_wait_start
    [[gnu::tls_model("initial-exec")]] = nullptr;

// Ends the calling thread's wait before its scope does, because the program itself may block.
inline void end_job_wait() {
  if (job_wait_start != nullptr) *job_wait_start = 0;
}

// Async-signal-safe. The outermost one counts.
class JobWaitScope {
 public:
  JobWaitScope() : is_outermost_(job_wait_start != nullptr && *job_wait_start == 0) {
    if (is_outermost_) *job_wait_start = job_wait_time.load();
  }
  JobWaitScope(const JobWaitScope&) = delete;
  JobWaitScope& operator=(const JobWaitScope&) = delete;
  ~JobWaitScope() {
    if (is_outermost_) end_job_wait();
  }

 private:
  bool is_outermost_;
};

}  // namespace tidemark
