// pthread_cancel() of a thread that is in a trapped call. From version 2.41, the C library's signal
// handler acts only if it has interrupted the system call instruction of a cancellation point. A
// trapped call waits at another address, inside the SIGSYS handler. Older versions act at any
// instruction, where unwinding the library's frames would call std::terminate(). The signal is
// therefore deferred inside a trap, except during the program's own system call.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "restart/system/raw_system_call.h"

namespace tidemark {

constexpr int kCancelSignal = 32;
constexpr greg_t kSystemCallInstructionSize = 2;

// Whether the system call `number` continues after the signal handler with `context`. Its
// instruction has left its end in RCX, and the kernel has moved RIP back to its start.
inline bool is_restarting_call(long number, const void* context) {
  const greg_t* registers = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs;
  return registers[REG_RAX] == number &&
         registers[REG_RIP] + kSystemCallInstructionSize == registers[REG_RCX];
}

// The address of the system call instruction of the innermost trap, or 0.
greg_t get_trapped_call_address();

// Calls `handle_trap`, and defers kCancelSignal meanwhile.
void run_trap_handler(void (*handle_trap)(int number, ucontext_t&), int number,
                      ucontext_t& context);
// invoke_system_call() for the trapped call itself. Cancellation unwinds it.
long invoke_cancellable_call(long number, const SystemCallArguments& arguments);
// Runs a handler of the application, which may leave the enclosing traps with longjmp().
void run_cancellable_handler(void (*handler)(int, siginfo_t*, void*), int signal, siginfo_t* info,
                             void* context);
// Returns whether kCancelSignal will be sent again, because the thread cannot be unwound now.
bool try_defer_cancellation();

}  // namespace tidemark
