// Calls that involve identifiers, clocks or signals that the library manages.
#pragma once

#include "restart/calls/call.h"

namespace tidemark {

// Call it once. It removes SIGSYS from the masks of the present signal handlers, and in strict mode
// wraps those handlers.
void prepare_call_emulation();

// `signal_mask` is the mask that the return from the SIGSYS handler installs.
long emulate_call(Call call, unsigned long& signal_mask);
// A futex() with a deadline on the monotonic clock.
long emulate_timed_futex(SystemCallArguments arguments);

}  // namespace tidemark
