// Observes the invalid floating-point operations of all threads, which reveal a use of poison. The
// flag FE_INVALID does not suffice: each thread has its own, and NumPy clears it.
#pragma once

#include <ucontext.h>

namespace tidemark {

// Makes the first invalid operation of each existing or later thread trap, on x86-64, and then call
// `handler` in a signal handler. The thread continues as without the trap, except that an x87
// instruction has no result. Does nothing if the program traps these operations itself. Call it
// once, outside any DefaultFloatEnvironment, and after clearing FE_INVALID.
void trap_invalid_operations(void (*handler)());
// Extends that to the thread that a signal has interrupted in `context`. It may have blocked
// SIGFPE, or reset its floating-point environment.
void extend_invalid_operation_trap(ucontext_t& context);

}  // namespace tidemark
