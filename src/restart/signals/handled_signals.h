// The log has each signal of another process that the initial thread has handled, and each one of a
// timer that it has handled inside a synchronization function. A replay sends it again in the same
// function, or else before the program's next record or wait, so that the handler repeats its
// calls.
#pragma once

#include <csignal>

namespace tidemark {

// Whether the log has such a signal of another process or a timer.
bool is_repeatable_signal(const siginfo_t& info);
// Set during the handler of such a signal, in which the result of backtrace() is a hint.
inline constinit thread_local bool is_in_repeatable_handler [[gnu::tls_model("initial-exec")]] =
    false;
void redirect_backtrace_function();

// Precedes the handler of a signal that no SignalWait has logged, and that no replay has sent.
void log_handled_signal(const siginfo_t& info);
// Precedes the handler of each timer's signal, and log_handled_signal().
void count_timer_expiration(int signal);
// Whether the replay will send the expiration of a one-shot timer that `info` reports.
bool is_logged_expiration(const siginfo_t& info);
// Sends the logged signals that have preceded the next SignalWait.
void repeat_signals_before_wait();

// Sends the logged signals that have preceded the next record.
void repeat_signals_before_record();

}  // namespace tidemark
