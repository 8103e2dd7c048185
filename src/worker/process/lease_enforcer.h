#pragma once

#include <atomic>

#include "common/boot_clock.h"

namespace tidemark {

// From now on, suspends the application's threads whenever `deadline` is in the past; see
// membership::Lease. Kernel timers queue one signal per thread at the deadline, also while the
// process is stopped or frozen, so each thread enters the handler before its next instruction. The
// handler returns when the node has advanced `deadline`, which must outlive the process.
//
// Called once per process. Throws std::system_error.
void enforce_lease(const std::atomic<BootClock::time_point>& deadline);

// Follows enforce_lease(). The thread sets the timers again before they expire, so that the signal
// does not interrupt the application while the lease is renewed. Throws std::system_error.
void start_lease_thread();

}  // namespace tidemark
