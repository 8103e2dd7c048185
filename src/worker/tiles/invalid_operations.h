// Observes the invalid floating-point operations of all threads, which reveal a use of poison. The
// flag FE_INVALID does not suffice: each thread has its own, and NumPy clears it.
#pragma once

#include <ucontext.h>

namespace tidemark {

// Makes the first invalid operation of each existing or later thread trap, on x86-64, and then call
// `handler` in a signal handler. With `has_result`, the thread continues as without the trap. An
// x87 instruction has none, so `handler` must not return. Does nothing if the program traps these
// operations itself. Call it once, outside any DefaultFloatEnvironment, after clearing FE_INVALID.
void trap_invalid_operations(void (*handler)(bool has_result));
// Extends that to the thread that a signal has interrupted in `context`. It may have blocked
// SIGFPE, or reset its floating-point environment.
void extend_invalid_operation_trap(ucontext_t& context);

}  // namespace tidemark
