// The functions of the layer `openmp` that the worker calls. The rules of call_log.h apply.
#pragma once

#include <csignal>

namespace tidemark {

// Makes the regions of a loaded OpenMP runtime deterministic. If that is not possible, the
// runtime's threads are like any others. It does nothing without a call filter, or in a restored
// process.
void install_openmp_wrappers();
// Returns whether several threads have run a deterministic region since the last call. Only an
// audit can show that they have no data race.
bool take_region_activity();
// From now on each interval with such a region needs a commit checkpoint.
void record_failed_audit();
// Part of the handler of kSuspendSignal. Returns false if the signal has another purpose.
bool handle_parking_signal(const siginfo_t& info);

}  // namespace tidemark
