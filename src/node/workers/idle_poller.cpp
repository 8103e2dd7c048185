#include "node/workers/idle_poller.h"

#include <hwy/cache_control.h>
#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <system_error>
#include <utility>

namespace tidemark {
namespace {

// Tens of microseconds, during which the core's other hardware thread has its execution units.
constexpr int kPauseCount = 1000;
constexpr int kLowestNiceValue = 19;

// Returns whether the calling thread now has only the idle time of `core`.
bool confine_to_idle_time(int core) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // SCHED_IDLE ignores this, but `top` then shows the polling as `ni`.
  ::setpriority(PRIO_PROCESS, 0, kLowestNiceValue);
  cpu_set_t mask;
  CPU_ZERO(&mask);
  CPU_SET(core, &mask);
  const sched_param parameters{};
  return ::sched_setaffinity(0, sizeof mask, &mask) == 0 &&
         ::sched_setscheduler(0, SCHED_IDLE, &parameters) == 0;
}

}  // namespace

IdlePoller::IdlePoller(const std::vector<int>& cores, std::chrono::milliseconds duration)
    : duration_(duration) {
  try {
    for (const int core : cores) threads_.emplace_back([this, core] { run_thread(core); });
  } catch (const std::system_error&) {
    // At the limit of processes, the remaining cores halt, which costs only time.
    return;
  }
}

IdlePoller::~IdlePoller() {
  is_stopping_ = true;
  record_request();
}

void IdlePoller::record_request() {
  ++request_count_;
  request_count_.notify_all();
}

void IdlePoller::run_thread(int core) {
  using Clock = std::chrono::steady_clock;
  if (!confine_to_idle_time(core)) return;
  for (uint32_t seen_count = 0; !is_stopping_;) {
    request_count_.wait(seen_count);
    ++polling_thread_count_;
    Clock::time_point deadline;
    do {
      const uint32_t count = request_count_;
      if (std::exchange(seen_count, count) != count) deadline = Clock::now() + duration_;
      for (int index = 0; index < kPauseCount; ++index) hwy::Pause();
      // The policy alone leaves this thread whole time slices of a busy core.
      ::sched_yield();
    } while (!is_stopping_ && Clock::now() < deadline);
    --polling_thread_count_;
  }
}

}  // namespace tidemark
