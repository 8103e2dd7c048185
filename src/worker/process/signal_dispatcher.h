// The one handler of the signals that the library shares with the application.
#pragma once

#include <ucontext.h>

#include <csignal>

namespace tidemark {

// Returns whether the signal was the library's.
using LibrarySignalHandler = bool (*)(const siginfo_t& info, void* context);

// From then on, sigaction() and signal() wrap a handler of SIGTERM; see termination.h. Throws
// std::system_error.
void redirect_signal_actions();

// Routes `signal` to `handler`. From then on sigaction() and signal() get and set the application's
// action for it without removing that handler, and the signals that it declines take that action.
// The handler of SIGSYS runs with the interrupted signal mask. The others run with all signals but
// SIGSYS blocked. Throws std::system_error.
void install_signal_handler(int signal, LibrarySignalHandler handler);

}  // namespace tidemark
