// Observes the invalid floating-point operations of all threads, which reveal a use of poison. The
// flag FE_INVALID does not suffice: each thread has its own, and NumPy clears it.
#pragma once

namespace tidemark {

// Makes the first invalid operation of each existing or later thread trap, on x86-64, and then call
// `handler` in a signal handler. The thread continues as without the trap. Does nothing if the
// program traps these operations itself. Call it once, outside any DefaultFloatEnvironment.
void trap_invalid_operations(void (*handler)());

}  // namespace tidemark
