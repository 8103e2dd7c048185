#include "restart/image/pending_signals.h"

#include <algorithm>

#include "restart/image/process_image.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// These were meant for the saved process. Most would end or stop every process that restores it.
constexpr unsigned long kUnsavedSignals = to_signal_bit(SIGKILL) | to_signal_bit(SIGTERM) |
                                          to_signal_bit(SIGSTOP) | to_signal_bit(SIGTSTP) |
                                          to_signal_bit(SIGTTIN) | to_signal_bit(SIGTTOU) |
                                          to_signal_bit(kSuspendSignal);
// The kernel merges the instances of a lower signal.
constexpr int kFirstRealTimeSignal = 32;

}  // namespace

void PendingSignals::take_signals() {
  unsigned long pending_mask = 0;
  call_kernel(SYS_rt_sigpending, &pending_mask, sizeof pending_mask);
  pending_mask &= ~kUnsavedSignals;
  if (pending_mask == 0) return;
  pending_mask &= read_status_field(queue_ == Queue::thread ? "SigPnd:" : "ShdPnd:", 16);
  for (int signal = 1; signal < NSIG; ++signal) {
    const unsigned long mask = pending_mask & to_signal_bit(signal);
    const timespec timeout{};
    siginfo_t info{};
    // Taking its signal lets a periodic timer queue another one.
    const auto has_same_timer = [&](const siginfo_t& other) {
      return other.si_code == SI_TIMER && other.si_timerid == info.si_timerid;
    };
    while (mask != 0 && call_kernel(SYS_rt_sigtimedwait, &mask, &info, &timeout, sizeof mask) > 0) {
      if (info.si_code != SI_TIMER || std::ranges::none_of(signals_, has_same_timer)) {
        signals_.push_back(info);
      }
      if (signal < kFirstRealTimeSignal) break;
    }
  }
}

void PendingSignals::send_signals() const {
  for (const siginfo_t& info : signals_) {
    if (queue_ == Queue::thread) {
      call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), get_real_thread_id(), info.si_signo,
                  &info);
    } else {
      call_kernel(SYS_rt_sigqueueinfo, get_real_process_id(), info.si_signo, &info);
    }
  }
}

}  // namespace tidemark
