// pthread_cancel() of a thread that is in a trapped call. From version 2.41, the C library's signal
// handler acts only if it has interrupted the system call instruction of a cancellation point. A
// trapped call waits at another address, inside the SIGSYS handler.
#pragma once

#include <ucontext.h>

#include <csignal>

namespace tidemark {

constexpr int kCancelSignal = 32;
constexpr greg_t kSystemCallInstructionSize = 2;

// Covers the handling of one trapped call, whose context is `trap_context`. Async-signal-safe.
class TrapScope {
 public:
  explicit TrapScope(const ucontext_t& trap_context);
  TrapScope(const TrapScope&) = delete;
  TrapScope& operator=(const TrapScope&) = delete;
  ~TrapScope();

 private:
  greg_t outer_call_address_;
};

// The address of the system call instruction of the innermost TrapScope, or 0.
greg_t get_trapped_call_address();

// Call after the C library's `handler` of kCancelSignal has returned. It runs that handler again,
// with the address of the trapped call.
void cancel_trapped_call(void (*handler)(int, siginfo_t*, void*), siginfo_t* info);

}  // namespace tidemark
