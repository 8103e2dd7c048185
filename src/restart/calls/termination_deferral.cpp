#include "restart/calls/termination_deferral.h"

#include <ucontext.h>

#include "restart/calls/cancellation.h"
#include "restart/calls/hints.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

constinit siginfo_t deferred_info{};
constinit thread_local std::atomic<const Call*> executing_call [[gnu::tls_model("initial-exec")]] =
    nullptr;

// These calls may wait without limit, and a handler's records may precede theirs.
bool allows_nested_records(const Call* call) {
  return call != nullptr && (call->effect == Effect::read || call->effect == Effect::lock);
}

// The instruction has left its end in RCX, and the kernel has moved RIP back to its start.
bool is_restarting(const Call* call, const void* context) {
  const greg_t* registers = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs;
  return call != nullptr && registers[REG_RAX] == call->number &&
         registers[REG_RIP] + kSystemCallInstructionSize == registers[REG_RCX];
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

HandlerScope::HandlerScope(int signal)
    : interrupted_call_(executing_call.exchange(nullptr)),
      was_deferring_(std::exchange(is_deferring_termination, false)),
      is_recorded_(signal == SIGTERM && allows_nested_records(interrupted_call_)) {
  if (is_recorded_) is_recorded_thread = true;
  // The signal may have interrupted a barrier or an acquire.
  if (signal == SIGTERM && is_recorded_thread && !is_inside_library_heap()) {
    application_scope_.emplace();
    has_marker_ = !has_raised_termination && is_log_active() && !is_replaying() &&
                  !RecordWriter::is_interrupted();
    if (has_marker_) log_handler_marker(/*has_returned=*/false);
  }
}

HandlerScope::~HandlerScope() {
  if (has_marker_) log_handler_marker(/*has_returned=*/true);
  if (is_recorded_) is_recorded_thread = false;
  is_deferring_termination = was_deferring_;
  executing_call = interrupted_call_;
}

bool try_defer_termination(const siginfo_t& info, const void* context) {
  if (info.si_signo != SIGTERM || !is_deferring_termination || is_replaying() ||
      has_raised_termination || allows_nested_records(executing_call) ||
      is_restarting(executing_call, context)) {
    return false;
  }
  // The call may have failed with EINTR.
  set_terminating(true);
  deferred_info = info;
  return true;
}

void send_deferred_termination() {
  if (deferred_info.si_signo == 0) return;
  const siginfo_t info = std::exchange(deferred_info, {});
  call_kernel(SYS_rt_tgsigqueueinfo, log_state.process_id, log_state.process_id, SIGTERM, &info);
}

}  // namespace tidemark
