#pragma once

#include <ucontext.h>

namespace tidemark {

// Returns whether it handled the fault at `address`. Runs with all signals blocked, with
// cancellation disabled, and never on a small alternate signal stack.
using FaultCallback = bool (*)(const void* address, bool is_known_write, bool is_bus_error,
                               ucontext_t& context);

// Handles SIGSEGV and SIGBUS through install_signal_handler(). Throws std::system_error.
void install_fault_handler(FaultCallback callback);

}  // namespace tidemark
