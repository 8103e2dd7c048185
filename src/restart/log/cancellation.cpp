#include "restart/log/cancellation.h"

#include <atomic>

// No function here has a destructor to run, so each can be unwound at any instruction.
namespace tidemark {
namespace {

// The address of the instruction whose trap the thread is handling, or 0.
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<greg_t> call_address = 0;
// The number of nested traps that defer kCancelSignal.
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<int> deferral_depth = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<bool> is_signal_deferred =
    false;

void set_deferral_depth(int depth) {
  deferral_depth = depth;
  if (depth != 0 || !is_signal_deferred) return;
  is_signal_deferred = false;
  call_kernel(SYS_tgkill, get_real_process_id(), get_real_thread_id(), kCancelSignal);
}

}  // namespace

greg_t get_trapped_call_address() { return call_address; }

void run_trap_handler(void (*handle_trap)(int number, ucontext_t&), int number,
                      ucontext_t& context) {
  const int outer_depth = deferral_depth++;
  const greg_t outer_address =
      call_address.exchange(context.uc_mcontext.gregs[REG_RIP] - kSystemCallInstructionSize);
  handle_trap(number, context);
  call_address = outer_address;
  set_deferral_depth(outer_depth);
}

long invoke_cancellable_call(long number, const SystemCallArguments& arguments) {
  const int depth = deferral_depth;
  if (depth != 0) set_deferral_depth(depth - 1);
  const long result = invoke_system_call(number, arguments);
  deferral_depth = depth;
  return result;
}

void run_cancellable_handler(void (*handler)(int, siginfo_t*, void*), int signal, siginfo_t* info,
                             void* context) {
  const int depth = deferral_depth.exchange(0);
  handler(signal, info, context);
  deferral_depth = depth;
  if (signal != kCancelSignal) return;
  // The signal may have arrived between a trap and run_trap_handler().
  if (call_address == 0) {
    is_signal_deferred = true;
    return;
  }
  ucontext_t call_context{};
  call_context.uc_mcontext.gregs[REG_RIP] = call_address;
  handler(kCancelSignal, info, &call_context);
}

bool try_defer_cancellation() {
  if (deferral_depth == 0) return false;
  is_signal_deferred = true;
  return true;
}

}  // namespace tidemark
