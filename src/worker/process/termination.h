// A SIGTERM from another process. It kills a protected rank unless the job stops. Any other worker
// receives it. Its exit then counts as a kill, and under automatic restart its next commit makes
// the result unverified. See journal/decisions/sigterm-is-a-kill.md.
#pragma once

#include <atomic>
#include <csignal>

#include "channel/node_memory.h"

namespace tidemark {

// Call it before the program starts threads, which may wait in sigwait(). Under automatic restart
// it calls disable_termination_descriptors(). Throws std::system_error.
void redirect_signal_waits();
// Wraps the application's present handler, unless it is wrapped. Throws std::system_error.
void wrap_termination_handler();

// These convert between the handler that the application sets or gets and the one in the kernel.
sighandler_t to_kernel_termination_handler(sighandler_t handler);
sighandler_t to_application_termination_handler(sighandler_t handler);
// Follows each change of the action, and adds SA_SIGINFO to a wrapped handler.
void request_termination_sender();

// How often the application has received it. The three functions below are async-signal-safe too.
unsigned get_termination_count();
void count_termination();
// Returns only if the job stops. The caller blocks all signals.
void kill_worker_unless_job_stops(const std::atomic<StopScope>& stop_scope);
// Ends the process with SIGTERM if the application has received that signal.
void kill_worker_if_terminated();

// count_termination() calls `callback` from now on, possibly in a signal handler.
void set_termination_callback(void (*callback)());

// Returns true, at most once, if the application has received the signal and its node does not
// stop. A node that stops refuses the finalization.
bool take_unreported_termination(const std::atomic<StopScope>& stop_scope);

// A machine that shuts down signals its processes in any order. This waits until the node would
// have its signal too, after which it refuses all requests.
void wait_for_node_shutdown();

// The library cannot see what the program reads from a signalfd. If one accepts SIGTERM, now or
// later, it no longer does, and that signal gets its default action and is unblocked.
void disable_termination_descriptors();

}  // namespace tidemark
