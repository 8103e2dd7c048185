#include "restart/signals/termination_deferral.h"

#include <ucontext.h>

#include "restart/log/cancellation.h"
#include "restart/log/hints.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

// The signals that try_block_signal() has blocked.
constinit thread_local std::atomic<unsigned long> blocked_mask [[gnu::tls_model("initial-exec")]] =
    0;
constinit thread_local std::atomic<const Call*> executing_call [[gnu::tls_model("initial-exec")]] =
    nullptr;

// These calls may wait without limit, and a handler's records may precede theirs.
bool allows_nested_records(const Call* call) {
  return call != nullptr && (call->effect == Effect::read || call->effect == Effect::lock);
}

bool is_restarting(const Call* call, const void* context) {
  return call != nullptr && is_restarting_call(call->number, context);
}

void log_handler_marker(bool has_returned) {
  const RecordingScope scope;
  append_hint(kTerminationHandlerNumber, 0, has_returned ? 1 : 0, {});
}

}  // namespace

ExecutionScope::ExecutionScope(const Call& call) {
  executing_call = &call;
  if (allows_nested_records(&call)) send_deferred_termination();
}

ExecutionScope::~ExecutionScope() { executing_call = nullptr; }

HandlerScope::HandlerScope(int signal, bool is_application_signal)
    : interrupted_call_(executing_call.exchange(nullptr)),
      outer_blocked_mask_(blocked_mask),
      was_deferring_(std::exchange(is_deferring_termination, false)),
      is_recorded_(is_application_signal && allows_nested_records(interrupted_call_)) {
  if (is_recorded_) is_recorded_thread = true;
  // The signal may have interrupted a barrier or an acquire.
  if (is_application_signal && !is_inside_library_heap()) application_scope_.emplace();
  if (signal == SIGTERM && is_recorded_thread && application_scope_) {
    has_marker_ = !has_raised_termination && is_log_active() && !is_replaying() &&
                  !RecordWriter::is_interrupted();
    if (has_marker_) log_handler_marker(/*has_returned=*/false);
  }
}

HandlerScope::~HandlerScope() {
  if (has_marker_) log_handler_marker(/*has_returned=*/true);
  if (is_recorded_) is_recorded_thread = false;
  blocked_mask |= outer_blocked_mask_;
  is_deferring_termination = was_deferring_;
  executing_call = interrupted_call_;
}

bool try_block_signal(const siginfo_t& info, void* context) {
  const int signal = info.si_signo;
  const bool interrupts_recording = is_deferring_termination && !is_replaying() &&
                                    (signal != SIGTERM || !has_raised_termination) &&
                                    !allows_nested_records(executing_call) &&
                                    !is_restarting(executing_call, context);
  if (!interrupts_recording && !is_inside_library_heap()) return false;
  // The handler may have SA_NODEFER.
  const unsigned long mask = to_signal_bit(signal);
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &mask, nullptr, sizeof mask);
  if (call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), get_real_thread_id(), signal,
                  &info) != 0) {
    return false;
  }
  static_cast<ucontext_t*>(context)->uc_sigmask.__val[0] |= mask;
  if (!interrupts_recording) return unblock_signals_after_allocation(mask), true;
  blocked_mask |= mask;
  // The call may have failed with EINTR.
  if (signal == SIGTERM) log_state.is_terminating = true;
  return true;
}

void send_deferred_termination() {
  if (blocked_mask == 0) return;
  const unsigned long mask = blocked_mask.exchange(0);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
}

}  // namespace tidemark
