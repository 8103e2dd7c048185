#include "restart/calls/deferred_signals.h"

#include "restart/calls/log_state.h"
#include "restart/image/process_image.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr size_t kMaxSignalCount = 1024;

struct DeferredSignal {
  std::atomic<bool> is_pending = false;
  siginfo_t info{};
};

constinit std::array<DeferredSignal, kMaxSignalCount> deferred_signals;
constinit std::atomic<size_t> signal_count = 0;
constinit std::atomic<unsigned long> merged_signals = 0;
constinit std::atomic<bool> is_deferring = false;
constinit std::atomic<bool> is_awaiting_log_end = false;

void send_signal(DeferredSignal& signal) {
  if (!signal.is_pending.exchange(false)) return;
  const int number = signal.info.si_signo;
  // The kernel accepts some values of si_code only from the initial thread.
  if (call_kernel(SYS_rt_sigqueueinfo, log_state.process_id, number, &signal.info) != 0) {
    call_kernel(SYS_kill, log_state.process_id, number);
  }
}

bool is_timer_signal(const siginfo_t& info) {
  return info.si_code == SI_TIMER || info.si_code == SI_KERNEL;
}

}  // namespace

void begin_signal_deferral() {
  signal_count = 0;
  merged_signals = 0;
  is_deferring = true;
}

bool try_defer_signal(const siginfo_t& info) {
  if (!is_deferring) return false;
  const unsigned long bit = to_signal_bit(info.si_signo);
  const bool is_merged = info.si_signo < SIGRTMIN || is_timer_signal(info);
  if (is_merged && (merged_signals.fetch_or(bit) & bit) != 0) return is_deferring;
  const size_t index = signal_count++;
  if (index >= kMaxSignalCount) return false;
  deferred_signals[index].info = info;
  deferred_signals[index].is_pending = true;
  return is_deferring || !deferred_signals[index].is_pending.exchange(false);
}

void end_signal_deferral() {
  is_deferring = false;
  is_awaiting_log_end = true;
  // The program may wait for its own timer before an output that the log has.
  for (DeferredSignal& signal : deferred_signals) {
    if (signal.is_pending && is_timer_signal(signal.info)) send_signal(signal);
  }
  release_signals_after_replay();
}

void release_signals_after_replay() {
  if (is_replaying() || !is_awaiting_log_end.exchange(false)) return;
  for (DeferredSignal& signal : deferred_signals) send_signal(signal);
  restore_timer_deadlines();
}

}  // namespace tidemark
