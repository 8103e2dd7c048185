// The POSIX timer or interval timer that has sent a signal, if any. Async-signal-safe.
#pragma once

#include <csignal>

namespace tidemark {

bool has_periodic_timer(const siginfo_t& info);
// Sets the timer as if it had just expired, which disarms one without an interval.
void restart_timer_interval(const siginfo_t& info);

}  // namespace tidemark
