#pragma once

namespace tidemark {

// Returns whether it handled the fault at `address`. Runs with all signals blocked, with
// cancellation disabled, and never on a small alternate signal stack.
using FaultCallback = bool (*)(const void* address, bool is_known_write, bool is_bus_error);

// Installs the process's handler of SIGSEGV and SIGBUS, once. From then on sigaction() and signal()
// get and set the application's actions for them without removing this handler. Signals that
// `callback` declines take that action. Throws std::system_error.
void install_fault_handler(FaultCallback callback);

}  // namespace tidemark
