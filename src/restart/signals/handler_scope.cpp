#include "restart/signals/handler_scope.h"

#include <ucontext.h>

#include "restart/log/cancellation.h"
#include "restart/log/log_state.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

// The signals that try_block_signal() has blocked.
constinit thread_local std::atomic<unsigned long> blocked_mask [[gnu::tls_model("initial-exec")]] =
    0;
constinit thread_local std::atomic<const Call*> executing_call [[gnu::tls_model("initial-exec")]] =
    nullptr;
constinit thread_local bool is_in_handler [[gnu::tls_model("initial-exec")]] = false;

// These calls may wait without limit, and a handler's records may precede theirs.
bool allows_nested_records(const Call* call) {
  return call != nullptr && (call->effect == Effect::read || call->effect == Effect::lock);
}

bool is_restarting(const Call* call, const void* context) {
  return call != nullptr && is_restarting_call(call->number, context);
}

}  // namespace

ExecutionScope::ExecutionScope(const Call& call) {
  executing_call = &call;
  // Another thread may hold the lock, or the other end of a FIFO, a pipe or a socket.
  if (call.effect == Effect::lock || call.effect == Effect::open || !is_log_active())
    end_job_wait();
  if (allows_nested_records(&call)) unblock_deferred_signals();
}

ExecutionScope::~ExecutionScope() { executing_call = nullptr; }

HandlerScope::HandlerScope(bool is_application_signal)
    : interrupted_call_(executing_call.exchange(nullptr)),
      outer_blocked_mask_(blocked_mask),
      was_deferring_(std::exchange(is_deferring_handlers, false)),
      was_in_handler_(std::exchange(is_in_handler, true)),
      is_recorded_(is_application_signal && allows_nested_records(interrupted_call_)) {
  if (is_recorded_) is_recorded_thread = true;
  // The signal may have interrupted a barrier or an acquire.
  if (is_application_signal && !is_inside_library_heap()) application_scope_.emplace();
}

HandlerScope::~HandlerScope() {
  if (is_recorded_) is_recorded_thread = false;
  blocked_mask |= outer_blocked_mask_;
  is_deferring_handlers = was_deferring_;
  is_in_handler = was_in_handler_;
  executing_call = interrupted_call_;
}

bool is_in_signal_handler() { return is_in_handler; }

void forget_abandoned_handlers() { is_in_handler = false; }

bool try_block_signal(const siginfo_t& info, void* context) {
  const int signal = info.si_signo;
  const bool interrupts_recording = is_deferring_handlers && !is_replaying() &&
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
  return true;
}

void unblock_deferred_signals() {
  if (blocked_mask == 0) return;
  const unsigned long mask = blocked_mask.exchange(0);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
}

}  // namespace tidemark
