#pragma once

#include <atomic>

#include "common/boot_clock.h"

namespace tidemark {

// From now on, suspends the application's threads whenever `deadline` is in the past; see
// membership::Lease. Kernel timers queue one signal per thread at the deadline, also while the
// process is stopped or frozen, so each thread enters the handler before its next instruction. The
// handler returns when the node has advanced `deadline`, which must outlive the process.
//
// Called once. Throws std::system_error.
void enforce_lease(const std::atomic<BootClock::time_point>& deadline);

}  // namespace tidemark
