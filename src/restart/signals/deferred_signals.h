// A signal that arrives during a replay must not reach the intervals that the rank has committed.
#pragma once

#include <csignal>

namespace tidemark {

bool is_timer_signal(const siginfo_t& info);
// Whether this process has sent the signal.
bool is_own_signal(const siginfo_t& info);

// Call in a restored process before its threads run. end_signal_deferral() follows the last commit.
void begin_signal_deferral();
// Returns whether the signal will be sent again, in which case its handler must not run now.
bool try_defer_signal(const siginfo_t& info);
// Returns whether it has found a deferred signal with the number, sender and value of `info`.
bool discard_deferred_signal(const siginfo_t& info);
// If the log has no more outputs, sends the remaining signals and restores the timers' deadlines.
void release_signals_after_replay();

}  // namespace tidemark
