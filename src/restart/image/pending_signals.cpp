#include "restart/image/pending_signals.h"

#include <algorithm>

#include "restart/image/kernel_state.h"
#include "restart/image/process_image.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// These were meant for the saved process. Most would end or stop every process that restores it.
constexpr unsigned long kUnsavedSignals = to_signal_bit(SIGKILL) | to_signal_bit(SIGTERM) |
                                          to_signal_bit(SIGSTOP) | to_signal_bit(SIGTSTP) |
                                          to_signal_bit(SIGTTIN) | to_signal_bit(SIGTTOU) |
                                          to_signal_bit(kSuspendSignal);
// The kernel merges the instances of a lower signal.
constexpr int kFirstRealTimeSignal = 32;
// Bounds the loops that a timer with a very short interval would never leave.
constexpr int kMaxTimerPollCount = 1000;

itimerspec read_timer_setting(int timer_id) {
  itimerspec setting{};
  call_kernel(SYS_timer_gettime, timer_id, &setting);
  return setting;
}

// Returns the next expiration on the timer's clock, if the timer repeats and may have expired.
std::optional<std::chrono::nanoseconds> find_next_expiration(int timer_id) {
  const clockid_t clock = read_timer_clock_id(timer_id);
  const itimerspec setting = read_timer_setting(timer_id);
  const auto remaining_time = to_duration(setting.it_value);
  // Only the timer's creator could read kOwnThreadClock.
  if (clock == kOwnThreadClock || remaining_time == 0ns ||
      remaining_time > to_duration(setting.it_interval)) {
    return std::nullopt;
  }
  return read_kernel_time(clock) + remaining_time;
}

// Sets the timer to the first expiration that `info` counts. The kernel then queues the timer's own
// signal, which unlike a copy continues to count overruns.
void rewind_timer(const siginfo_t& info, std::chrono::nanoseconds next_expiration) {
  itimerspec setting = read_timer_setting(info.si_timerid);
  const auto time =
      std::max(next_expiration - to_duration(setting.it_interval) * (info.si_overrun + 1L), 1ns);
  setting.it_value = {time / 1s, time % 1s / 1ns};
  call_kernel(SYS_timer_settime, info.si_timerid, TIMER_ABSTIME, &setting, nullptr);
  // 1 ns remains until the signal is queued.
  for (int count = 0; count < kMaxTimerPollCount; ++count) {
    if (to_duration(read_timer_setting(info.si_timerid).it_value) != 1ns) break;
  }
}

}  // namespace

unsigned long PendingSignals::read_pending_mask() const {
  return read_status_field(queue_ == Queue::thread ? "SigPnd:" : "ShdPnd:", 16);
}

void PendingSignals::take_signals() {
  unsigned long pending_mask = 0;
  call_kernel(SYS_rt_sigpending, &pending_mask, sizeof pending_mask);
  pending_mask &= ~kUnsavedSignals;
  if (pending_mask == 0) return;
  pending_mask &= read_pending_mask();
  for (int signal = 1; signal < NSIG; ++signal) {
    const unsigned long mask = pending_mask & to_signal_bit(signal);
    const timespec timeout{};
    siginfo_t info{};
    int merge_count = 0;
    while (mask != 0 && merge_count < kMaxTimerPollCount &&
           call_kernel(SYS_rt_sigtimedwait, &mask, &info, &timeout, sizeof mask) > 0) {
      if (!add_signal(info)) ++merge_count;
      if (signal < kFirstRealTimeSignal && (read_pending_mask() & mask) == 0) break;
    }
  }
}

bool PendingSignals::add_signal(const siginfo_t& info) {
  const auto next_expiration = info.si_code == SI_TIMER && !is_library_timer_signal(info)
                                   ? find_next_expiration(info.si_timerid)
                                   : std::nullopt;
  const auto has_same_timer = [&](const Signal& signal) {
    return signal.next_expiration && signal.info.si_timerid == info.si_timerid;
  };
  const auto earlier =
      next_expiration ? std::ranges::find_if(signals_, has_same_timer) : signals_.end();
  if (earlier == signals_.end()) return signals_.push_back({info, next_expiration}), true;
  earlier->info.si_overrun =
      static_cast<int>(std::min<long>(earlier->info.si_overrun + 1L + info.si_overrun, INT32_MAX));
  earlier->next_expiration = next_expiration;
  return false;
}

void PendingSignals::send_signals(bool is_restored) const {
  for (const auto& [info, next_expiration] : signals_) {
    if (is_restored) restored_signal_mask |= to_signal_bit(info.si_signo);
    if (next_expiration && !is_restored) {
      rewind_timer(info, *next_expiration);
    } else if (queue_ == Queue::thread) {
      call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), get_real_thread_id(), info.si_signo,
                  &info);
    } else {
      call_kernel(SYS_rt_sigqueueinfo, get_real_process_id(), info.si_signo, &info);
    }
  }
}

}  // namespace tidemark
