// Calls that involve identifiers, clocks or signals that the library manages.
#pragma once

#include <ucontext.h>

#include "restart/log/call.h"

namespace tidemark {

// Call it once. It removes SIGSYS from the masks of the present signal handlers, and wraps those
// handlers.
void prepare_call_emulation();

// The return from the SIGSYS handler installs the signal mask and stack of `context`.
long emulate_call(Call call, ucontext_t& context);
// A futex() with a deadline on the monotonic clock, or on shared memory.
// In a restored process, also for is_priority_inheritance_operation().
long emulate_futex(SystemCallArguments arguments);

}  // namespace tidemark
