#include "restart/calls/cancellation.h"

#include <atomic>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// The address of the instruction whose trap the thread is handling, or 0.
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<greg_t> call_address = 0;
// The signal may have arrived between a trap and its TrapScope.
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<bool> is_signal_deferred =
    false;

}  // namespace

TrapScope::TrapScope(const ucontext_t& trap_context)
    : outer_call_address_(call_address.exchange(trap_context.uc_mcontext.gregs[REG_RIP] -
                                                kSystemCallInstructionSize)) {
  if (!is_signal_deferred) return;
  is_signal_deferred = false;
  call_kernel(SYS_tgkill, get_real_process_id(), get_real_thread_id(), kCancelSignal);
}

TrapScope::~TrapScope() { call_address.store(outer_call_address_, std::memory_order_release); }

greg_t get_trapped_call_address() { return call_address; }

void cancel_trapped_call(void (*handler)(int, siginfo_t*, void*), siginfo_t* info) {
  if (call_address == 0) {
    is_signal_deferred = true;
    return;
  }
  ucontext_t context{};
  context.uc_mcontext.gregs[REG_RIP] = call_address;
  handler(kCancelSignal, info, &context);
}

}  // namespace tidemark
