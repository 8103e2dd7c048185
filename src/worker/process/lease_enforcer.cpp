#include "worker/process/lease_enforcer.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>
#include <span>
#include <thread>

#include "common/posix.h"
#include "restart/dispatch/call_log.h"
#include "restart/image/process_image.h"
#include "restart/system/library_thread.h"
#include "restart/system/raw_system_call.h"
#include "worker/process/signal_blocker.h"
#include "worker/process/signal_dispatcher.h"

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
    sigevent event{.sigev_value = {.sival_ptr = reinterpret_cast<void*>(kLibraryTimerValue)},
                   .sigev_signo = kLeaseSignal,
                   .sigev_notify = SIGEV_SIGNAL};
    const long result = ::syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer_ids_[count_]);
    if (result == 0) ++count_;
    return result;
  }

  std::array<int, kMaxTimerCount> timer_ids_{};
  size_t count_ = 0;
};

SharedNodeState* lease_state = nullptr;
// Whether apply_journal_lease() has been called, and whether the timers include that lease.
std::atomic<bool> needs_journal_lease = false;
std::atomic<bool> has_journal_timers = false;
std::optional<LeaseTimers> timers;
// Guards `timers`.
std::atomic_flag is_setting_timers;

void set_timers() {
  // A handler that changes a file must not find the flag set by its own thread.
  const SignalBlocker signal_blocker;
  if (is_setting_timers.test_and_set()) return;
  timers->set_deadline(lease_state->get_worker_deadline());
  is_setting_timers.clear();
}

bool has_expired() { return BootClock::now() >= armed_deadline.load(); }

bool wait_for_lease(const siginfo_t& info, void* context) {
  if (!is_library_timer_signal(info)) return false;
  record_timer_interruption(context);
  const LibraryScope scope;
  if (has_expired()) set_timers();
  if (!has_expired()) return true;
  // This signal is for a thread that is too new to have a timer.
  siginfo_t next_info = info;
  next_info.si_code = SI_QUEUE;
  call_kernel(SYS_rt_sigqueueinfo, get_real_process_id(), kLeaseSignal, &next_info);
  for (; has_expired(); set_timers()) std::this_thread::sleep_for(kMinPollInterval);
  return true;
}

}  // namespace

void enforce_lease(SharedNodeState& node_state) {
  // A restored process has the variables of its image, but no timers.
  is_setting_timers.test_and_set();
  lease_state = &node_state;
  if (needs_journal_lease) node_state.may_change_files = true;
  has_journal_timers = needs_journal_lease.load();
  armed_deadline = BootClock::time_point{};
  timers.emplace();
  install_signal_handler(kLeaseSignal, wait_for_lease);
  is_setting_timers.clear();
  set_timers();
}

void apply_journal_lease() {
  needs_journal_lease = true;
  if (has_journal_timers || !timers) return;
  const LibraryScope scope;
  lease_state->may_change_files = true;
  {
    const SignalBlocker signal_blocker;
    // Another thread may be setting them to the membership's deadline.
    while (is_setting_timers.test_and_set()) std::this_thread::sleep_for(kMinPollInterval);
    timers->set_deadline(lease_state->get_worker_deadline());
    is_setting_timers.clear();
  }
  for (; has_expired(); set_timers()) std::this_thread::sleep_for(kMinPollInterval);
  has_journal_timers = true;
}

void start_lease_thread() {
  // The thread blocks the signal, and is therefore never suspended.
  LibraryThread("tidemark-lease", [](const std::stop_token&) {
    while (true) {
      const BootClock::duration remaining_time = armed_deadline.load() - BootClock::now();
      std::this_thread::sleep_for(std::max(remaining_time / 4, kMinPollInterval));
      set_timers();
    }
  }).detach();
}

}  // namespace tidemark
