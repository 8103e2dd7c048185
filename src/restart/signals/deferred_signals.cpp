#include "restart/signals/deferred_signals.h"

#include <algorithm>

#include "restart/image/process_image.h"
#include "restart/log/log_state.h"
#include "restart/signals/handled_signals.h"
#include "restart/signals/interface.h"
#include "restart/signals/signal_timers.h"
#include "restart/signals/watchdog.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr size_t kMaxSignalCount = 1024;

// During the outputs after the last commit, the program may wait for its own timers.
enum class Deferral { none, all, except_timers };

struct DeferredSignal {
  std::atomic<bool> is_pending = false;
  siginfo_t info{};
  // 0 for a signal to the process.
  int thread_id = 0;
};

constinit std::array<DeferredSignal, kMaxSignalCount> deferred_signals;
constinit std::atomic<size_t> signal_count = 0;
constinit std::atomic<Deferral> deferral = Deferral::none;

std::span<DeferredSignal> get_deferred_signals() {
  return std::span(deferred_signals).first(std::min(signal_count.load(), kMaxSignalCount));
}

void send_signal(DeferredSignal& signal) {
  if (!signal.is_pending.exchange(false)) return;
  const int process_id = log_state.process_id;
  const int number = signal.info.si_signo;
  // The kernel accepts some values of si_code only from the recipient.
  if (signal.thread_id != 0 &&
      (call_kernel(SYS_rt_tgsigqueueinfo, process_id, signal.thread_id, number, &signal.info) ==
           0 ||
       call_kernel(SYS_tgkill, process_id, signal.thread_id, number) == 0)) {
    return;
  }
  if (call_kernel(SYS_rt_sigqueueinfo, process_id, number, &signal.info) != 0) {
    call_kernel(SYS_kill, process_id, number);
  }
}

bool must_defer_signal(const siginfo_t& info) {
  const Deferral current = deferral;
  if (current != Deferral::except_timers) return current == Deferral::all;
  if (!is_replaying()) return false;
  if (!is_timer_signal(info)) return true;
  // The log has the expirations inside the library's waits.
  return has_periodic_timer(info) ? library_depth != 0 : is_logged_expiration(info);
}

}  // namespace

bool is_timer_signal(const siginfo_t& info) {
  return info.si_code == SI_TIMER || info.si_code == SI_KERNEL;
}

// sigqueue() reports the result of getpid().
bool is_own_signal(const siginfo_t& info) {
  return (info.si_code == SI_USER || info.si_code == SI_TKILL || info.si_code == SI_QUEUE) &&
         translate_thread_id(info.si_pid) == log_state.process_id;
}

void begin_signal_deferral() {
  signal_count = 0;
  deferral = Deferral::all;
}

bool try_defer_signal(const siginfo_t& info) {
  // The sender of an own signal may wait for the handler.
  if (!must_defer_signal(info) || is_own_signal(info)) return false;
  const int thread_id =
      info.si_code == SI_TKILL || info.si_code == SI_TIMER ? get_real_thread_id() : 0;
  const auto is_equivalent = [&](const DeferredSignal& other) {
    return other.is_pending && other.info.si_signo == info.si_signo && other.thread_id == thread_id;
  };
  // The kernel would merge these too.
  if ((info.si_signo < SIGRTMIN || is_timer_signal(info)) &&
      std::ranges::any_of(get_deferred_signals(), is_equivalent)) {
    return true;
  }
  const size_t index = signal_count++;
  if (index >= kMaxSignalCount) return false;
  DeferredSignal& signal = deferred_signals[index];
  signal.info = info;
  signal.thread_id = thread_id;
  signal.is_pending = true;
  // The deferral may have ended meanwhile.
  return must_defer_signal(info) || !signal.is_pending.exchange(false);
}

bool discard_deferred_signal(const siginfo_t& info) {
  return std::ranges::any_of(get_deferred_signals(), [&](DeferredSignal& signal) {
    // si_pid and si_timerid are the same field.
    return signal.info.si_signo == info.si_signo && signal.info.si_code == info.si_code &&
           signal.info.si_pid == info.si_pid && signal.info.si_ptr == info.si_ptr &&
           signal.is_pending.exchange(false);
  });
}

void end_signal_deferral() {
  deferral = Deferral::except_timers;
  for (DeferredSignal& signal : get_deferred_signals()) {
    if (signal.is_pending && is_timer_signal(signal.info)) send_signal(signal);
  }
  release_signals_after_replay();
}

void release_signals_before_commit() {
  if (is_recorded_thread && is_log_active()) release_signals_after_replay();
}

void release_signals_after_replay() {
  if (deferral != Deferral::except_timers || is_replaying()) return;
  deferral = Deferral::none;
  for (DeferredSignal& signal : get_deferred_signals()) send_signal(signal);
  // The time between two jobs does not count, so the timers then keep their remaining time.
  if (!get_present_job().is_resuming) restore_timer_deadlines();
  restore_watchdog_deadline();
}

}  // namespace tidemark
