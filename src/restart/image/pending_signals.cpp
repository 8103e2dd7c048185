#include "restart/image/pending_signals.h"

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

// Whether the timer repeats, and may have expired.
bool may_count_overruns(int timer_id) {
  itimerspec setting{};
  call_kernel(SYS_timer_gettime, timer_id, &setting);
  const auto interval = std::pair(setting.it_interval.tv_sec, setting.it_interval.tv_nsec);
  return interval != decltype(interval){} &&
         std::pair(setting.it_value.tv_sec, setting.it_value.tv_nsec) <= interval;
}

// The signals that such POSIX timers send. The lines are "ID: 0" and "signal: 14/VALUE".
std::vector<siginfo_t> list_timer_signals() {
  std::vector<siginfo_t> signals;
  siginfo_t info{};
  info.si_code = SI_TIMER;
  for_each_line("/proc/self/timers", [&](std::string_view line) {
    const std::string_view key = take_word(line);
    if (key == "ID:") info.si_timerid = parse_integer<int>(take_word(line));
    if (key != "signal:") return;
    info.si_signo = parse_integer<int>(take_word(line, " /"));
    info.si_ptr = reinterpret_cast<void*>(parse_integer(line, 16));
    if (info.si_signo > 0 && info.si_signo < NSIG && !is_library_timer_signal(info) &&
        may_count_overruns(info.si_timerid)) {
      signals.push_back(info);
    }
  });
  return signals;
}

}  // namespace

void PendingSignals::take_signals() {
  unsigned long pending_mask = 0;
  call_kernel(SYS_rt_sigpending, &pending_mask, sizeof pending_mask);
  pending_mask &= ~kUnsavedSignals;
  if (pending_mask == 0) return;
  pending_mask &= read_status_field(queue_ == Queue::thread ? "SigPnd:" : "ShdPnd:", 16);
  for (const siginfo_t& info : list_timer_signals()) {
    if ((pending_mask & to_signal_bit(info.si_signo)) != 0) timer_signals_.push_back(info);
    pending_mask &= ~to_signal_bit(info.si_signo);
  }
  for (int signal = 1; signal < NSIG; ++signal) {
    const unsigned long mask = pending_mask & to_signal_bit(signal);
    const timespec timeout{};
    siginfo_t info{};
    while (mask != 0 && call_kernel(SYS_rt_sigtimedwait, &mask, &info, &timeout, sizeof mask) > 0) {
      signals_.push_back(info);
      if (signal < kFirstRealTimeSignal) break;
    }
  }
}

void PendingSignals::send_signals(bool is_restored) const {
  send_copies(signals_);
  if (is_restored) send_copies(timer_signals_);
}

void PendingSignals::send_copies(const std::vector<siginfo_t>& signals) const {
  for (const siginfo_t& info : signals) {
    if (queue_ == Queue::thread) {
      call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), get_real_thread_id(), info.si_signo,
                  &info);
    } else {
      call_kernel(SYS_rt_sigqueueinfo, get_real_process_id(), info.si_signo, &info);
    }
  }
}

}  // namespace tidemark
