// The functions of the layer `openmp` that the worker calls. The rules of call_log.h apply.
#pragma once

#include <csignal>

namespace tidemark {

// Initializes a loaded OpenMP runtime, and makes its regions deterministic if `is_ordered`. If that
// is not possible, the runtime's threads are like any others. `core_count` is the worker's share of
// the cores. It does nothing without a call filter, or in a restored process.
void prepare_openmp_runtime(bool is_ordered, unsigned core_count);
// The `core_count` of the rank's first process if its regions are deterministic, and otherwise 1.
unsigned get_team_core_count();
// Returns whether several threads have run a deterministic region since the last call. Only an
// audit can show that they have no data race.
bool take_region_activity();
// Returns the same without resetting it.
bool has_region_activity();
// The number of intervals with such a region that a replay has repeated, also that of a restart.
unsigned get_passed_audit_count();
void record_passed_audit();
// No audit has covered the regions of this interval, which therefore needs a commit checkpoint.
void require_region_checkpoint();
// From now on each interval with such a region needs a commit checkpoint.
void record_failed_audit();
// Part of the SIGSEGV handler. Returns whether a patched atomic instruction has raised the signal,
// whose thread then continues in its stub.
bool handle_atomic_trap(const siginfo_t& info, void* context);
// Part of the handler of kSuspendSignal. Returns false if the signal has another purpose.
bool handle_parking_signal(const siginfo_t& info);

}  // namespace tidemark
