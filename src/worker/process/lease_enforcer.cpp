#include "worker/process/lease_enforcer.h"

#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <span>
#include <thread>

#include "common/posix.h"
#include "worker/process/signal_blocker.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr BootClock::duration kMinPollInterval = 2ms;
constexpr size_t kMaxTimerCount = 1024;

// Debuggers pass this signal on without stopping, and few programs use it. The kernel queues the
// signals of several timers separately, although it is not a real-time signal.
constexpr int kLeaseSignal = SIGURG;

// When the timers expire. A thread resumes only after they have been set again.
std::atomic<BootClock::time_point> armed_deadline;

void wait_for_lease(int signal) {
  if (BootClock::now() < armed_deadline.load()) return;
  const int previous_errno = errno;
  // This signal is for a thread that is too new to have a timer.
  ::kill(::getpid(), signal);
  while (BootClock::now() >= armed_deadline.load()) std::this_thread::sleep_for(kMinPollInterval);
  errno = previous_errno;
}

// Allocates no memory after its construction, because a suspended thread may be inside malloc().
// That rules out the timer_create() of older C libraries.
class LeaseTimers {
 public:
  LeaseTimers() { check_system_call(add_timer(), "creating the lease timer (ulimit -i)"); }

  void set_deadline(BootClock::time_point deadline) {
    if (deadline == armed_deadline.load()) return;
    // The directory has one link per thread, and two more.
    struct stat tasks {};
    ::stat("/proc/self/task", &tasks);
    while (count_ < std::min<size_t>(tasks.st_nlink, kMaxTimerCount) && add_timer() == 0) {
    }
    const BootClock::duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
    for (const int timer_id : std::span(timer_ids_).first(count_)) {
      ::syscall(SYS_timer_settime, timer_id, TIMER_ABSTIME, &setting, nullptr);
    }
    armed_deadline = deadline;
  }

 private:
  long add_timer() {
    sigevent event{.sigev_signo = kLeaseSignal, .sigev_notify = SIGEV_SIGNAL};
    const long result = ::syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer_ids_[count_]);
    if (result == 0) ++count_;
    return result;
  }

  std::array<int, kMaxTimerCount> timer_ids_{};
  size_t count_ = 0;
};

}  // namespace

void enforce_lease(const std::atomic<BootClock::time_point>& deadline) {
  // The new thread inherits the blocked signals, and is therefore never suspended.
  const SignalBlocker signal_blocker;
  struct sigaction action {};
  action.sa_handler = wait_for_lease;
  action.sa_flags = SA_RESTART;
  // The application's handlers could write to files too.
  ::sigfillset(&action.sa_mask);
  check_system_call(::sigaction(kLeaseSignal, &action, nullptr), "sigaction");
  LeaseTimers timers;
  timers.set_deadline(deadline);
  std::thread([&deadline, timers]() mutable {
    ::pthread_setname_np(::pthread_self(), "tidemark-lease");
    while (true) {
      const BootClock::duration remaining_time = armed_deadline.load() - BootClock::now();
      std::this_thread::sleep_for(std::max(remaining_time / 4, kMinPollInterval));
      timers.set_deadline(deadline);
    }
  }).detach();
}

}  // namespace tidemark
