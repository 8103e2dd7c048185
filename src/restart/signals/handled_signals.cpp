#include "restart/signals/handled_signals.h"

#include <execinfo.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "interpose/redirection.h"
#include "restart/image/pending_signals.h"
#include "restart/log/hints.h"
#include "restart/log/write_run.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/interface.h"
#include "restart/signals/signal_timers.h"
#include "restart/signals/wait_signals.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

// The number of times that the thread has entered or left a synchronization function.
constinit thread_local uint64_t synchronization_position [[gnu::tls_model("initial-exec")]] = 0;
// The signals of the one-shot timers that have expired before the replay has reached their record.
constinit std::atomic<unsigned long> early_timer_mask = 0;
// By signal, the number of expirations that the process has handled.
constinit std::array<std::atomic<uint64_t>, NSIG> expiration_counts{};

struct HandledSignal {
  siginfo_t info;
  uint64_t expiration_count;
};

// Before a record, every signal up to that record is due.
enum class RepetitionPoint { record, wait, grant };

bool has_handler(int signal) {
  KernelSignalAction action;
  call_kernel(SYS_rt_sigaction, signal, nullptr, &action, sizeof action.mask);
  return action.handler > reinterpret_cast<unsigned long>(SIG_IGN);
}

void repeat_signal(const siginfo_t& info) {
  const unsigned long mask = to_signal_bit(info.si_signo);
  if (is_timer_signal(info)) {
    if ((early_timer_mask.fetch_and(~mask) & mask) != 0) return;
    restart_timer_interval(info);
  }
  // The restored process may have received this very signal.
  const bool may_have_copy = is_timer_signal(info) || (restored_signal_mask & mask) != 0;
  send_repeated_signal(info, /*may_be_pending=*/may_have_copy && !discard_deferred_signal(info));
}

void repeat_signals(RepetitionPoint point) {
  CallRecordReader& reader = log_state.reader;
  while (is_recorded_thread && !log_state.is_detached && !reader.is_at_end()) {
    const CallRecord& record = *reader.peek_record();
    if (record.number != kHandledSignalNumber) return;
    if (point != RepetitionPoint::record &&
        (record.checksum > synchronization_position || record.result > get_wait_count())) {
      return;
    }
    siginfo_t info{};
    std::memcpy(&info, record.get_data(), sizeof info);
    const unsigned long mask = to_signal_bit(info.si_signo);
    unsigned long blocked_mask = 0;
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, nullptr, &blocked_mask, sizeof mask);
    const bool is_blocked = (blocked_mask & mask) != 0;
    // The wait for a grant unblocks what the library has blocked.
    if (is_blocked && point != RepetitionPoint::grant) return;
    reader.consume_record();
    write_run.end_run();
    if (has_handler(info.si_signo)) repeat_signal(info);
    if (!is_blocked) continue;
    call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &mask, nullptr, sizeof mask);
  }
}

// A repeated signal interrupts other frames of the library, so the log has its handler's result.
int wrap_backtrace(void** frames, int capacity) {
  if (capacity <= 0) return 0;
  // The result omits the frame of this function. A crash handler must not allocate, so that costs
  // the outermost frame if the stack fills a larger buffer than this one.
  std::array<void*, 257> own_buffer{};
  const bool uses_own_buffer = capacity < std::ssize(own_buffer);
  void** const buffer = uses_own_buffer ? own_buffer.data() : frames;
  // The first call loads a library, also in a replay.
  const int count = std::max(::backtrace(buffer, uses_own_buffer ? capacity + 1 : capacity) - 1, 0);
  std::memmove(frames, buffer + 1, count * sizeof *frames);
  if (!is_recorded_thread || !is_in_repeatable_handler) return count;
  return static_cast<int>(run_hint(kBacktraceNumber, capacity, "backtrace",
                                   {frames, count * sizeof *frames}, [&] { return count; }));
}

}  // namespace

void redirect_backtrace_function() { redirect_functions({{"backtrace", wrap_backtrace}}); }

bool is_repeatable_signal(const siginfo_t& info) {
  // Elsewhere, the program may set the timer again before its next record.
  return !is_timer_signal(info) || synchronization_position % 2 != 0;
}

void log_handled_signal(const siginfo_t& info) {
  if (is_replaying()) {
    if (is_timer_signal(info) && !has_periodic_timer(info))
      early_timer_mask |= to_signal_bit(info.si_signo);
    return;
  }
  if (!is_repeatable_signal(info) || !is_recorded_thread || !is_log_active() ||
      is_inside_library_heap() || RecordWriter::is_interrupted()) {
    return;
  }
  const RecordingScope scope;
  write_run.end_run();
  HandledSignal data{info, expiration_counts[info.si_signo]};
  append_hint(kHandledSignalNumber, synchronization_position, get_wait_count(),
              {&data, sizeof data});
}

void count_timer_expiration(int signal) { ++expiration_counts[signal]; }

bool is_logged_expiration(const siginfo_t& info) {
  // Only the initial thread may use the reader.
  if (get_real_thread_id() != log_state.process_id) return false;
  return log_state.reader.has_remaining_record([&](const CallRecord& record) {
    if (record.number != kHandledSignalNumber) return false;
    HandledSignal signal{};
    std::memcpy(&signal, record.get_data(), sizeof signal);
    // The program may wait for an earlier expiration, which the log lacks.
    return signal.info.si_signo == info.si_signo && signal.info.si_code == info.si_code &&
           signal.info.si_timerid == info.si_timerid &&
           signal.expiration_count == expiration_counts[info.si_signo] + 1;
  });
}

void repeat_signals_before_record() { repeat_signals(RepetitionPoint::record); }

void repeat_signals_before_grant() { repeat_signals(RepetitionPoint::grant); }

void repeat_signals_before_wait() { repeat_signals(RepetitionPoint::wait); }

void advance_synchronization_position() {
  repeat_signals_before_wait();
  ++synchronization_position;
}

}  // namespace tidemark
