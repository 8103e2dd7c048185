#include "restart/signals/wait_signals.h"

#include <ucontext.h>

#include "restart/log/hints.h"
#include "restart/log/write_run.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/handled_signals.h"

namespace tidemark {
namespace {

// The data of a hint with kWaitSignalNumber, whose checksum is `wait_count`.
struct LoggedSignal {
  siginfo_t info;
  timespec remaining_time;
};

constinit uint64_t wait_count = 0;
constinit thread_local const SignalWait* current_wait [[gnu::tls_model("initial-exec")]] = nullptr;
constinit thread_local std::atomic<int> repeated_signal [[gnu::tls_model("initial-exec")]] = 0;

}  // namespace

SignalWait::SignalWait(timespec* remaining_time)
    : remaining_time_(remaining_time),
      is_logged_(is_recorded_thread && is_log_active() && !log_state.is_detached) {
  if (!is_logged_) return;
  repeat_signals_before_wait();
  ++wait_count;
  current_wait = this;
}

SignalWait::~SignalWait() {
  current_wait = nullptr;
  repeated_signal = 0;
}

void SignalWait::log_signal(const siginfo_t& info) const {
  // A restored process has the same timers, and sends its own signals again.
  if (!is_logged_ || is_replaying() || is_timer_signal(info) || is_own_signal(info)) return;
  const RecordingScope scope;
  write_run.end_run();
  LoggedSignal signal{info, remaining_time_ != nullptr ? *remaining_time_ : timespec{}};
  append_hint(kWaitSignalNumber, wait_count, 0, {&signal, sizeof signal});
}

bool SignalWait::try_repeat_interruption() {
  const CallRecord* const record =
      is_logged_ ? log_state.reader.seek_hint(kWaitSignalNumber, wait_count) : nullptr;
  if (record == nullptr || record->data_size != sizeof(LoggedSignal)) return false;
  LoggedSignal signal{};
  std::memcpy(&signal, record->get_data(), sizeof signal);
  log_state.reader.consume_record();
  write_run.end_run();
  if (remaining_time_ != nullptr) *remaining_time_ = signal.remaining_time;
  // The checkpoint may have it.
  send_repeated_signal(signal.info, /*may_be_pending=*/true);
  // A blocked signal is left to the wait.
  return repeated_signal == 0;
}

int64_t get_wait_count() { return static_cast<int64_t>(wait_count); }

void reset_wait_count() { wait_count = 0; }

void send_repeated_signal(const siginfo_t& info, bool may_be_pending) {
  repeated_signal = info.si_signo;
  unsigned long pending_mask = 0;
  if (may_be_pending) call_kernel(SYS_rt_sigpending, &pending_mask, sizeof pending_mask);
  if ((pending_mask & to_signal_bit(info.si_signo)) != 0) return;
  call_kernel(SYS_rt_tgsigqueueinfo, log_state.process_id, log_state.process_id, info.si_signo,
              &info);
}

bool take_repeated_signal(int signal) { return repeated_signal.compare_exchange_strong(signal, 0); }

bool log_wait_interruption(const siginfo_t& info, const void* context) {
  // The handler may leave the wait with longjmp().
  const SignalWait* const wait = std::exchange(current_wait, nullptr);
  const bool has_ended_wait =
      wait != nullptr &&
      static_cast<const ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] == -EINTR;
  if (has_ended_wait) wait->log_signal(info);
  return has_ended_wait;
}

}  // namespace tidemark
