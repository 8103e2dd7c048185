// Reports how the process ends by itself. A wrapper script may hide that status, and the node
// restarts a wrapped program that ends without a report. See journal/decisions/launching.md.
#pragma once

#include <csignal>

namespace tidemark {

// Receives a status in the encoding of waitpid(), and must be async-signal-safe.
using ExitCallback = void (*)(int wait_status);

// From then on, and until install_exit_reporter(), an exit with status 0 after another process's
// SIGTERM ends the process with that signal. Throws std::system_error.
void redirect_exit_functions();

// From then on, `callback` precedes the end of the process by an exit function or by the default
// action of a signal that the program itself causes. For status 0 it follows all exit handlers.
// Call it once. Throws std::system_error.
void install_exit_reporter(ExitCallback callback);

// Runs the callback, unless this is a child process. It is async-signal-safe.
void report_exit(int wait_status);

// A reporting handler replaces SIG_DFL for such signals, and wraps a handler of SIGTERM. These
// functions convert between the handler that the application sets or gets and the one in the
// kernel.
sighandler_t to_kernel_handler(int signal, sighandler_t handler);
sighandler_t to_application_handler(sighandler_t handler);

}  // namespace tidemark
