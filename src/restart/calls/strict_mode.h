// Detects the sources of nondeterminism that make no system call: other threads, memory that other
// processes can change, and the time-stamp counter.
#pragma once

namespace tidemark {

// Whether the RDTSC instruction faults on the calling thread.
bool is_timestamp_trapped();
// For the calling thread. Its children inherit the trap.
void set_timestamp_trap(bool is_enabled);

// Precedes the suspension for a checkpoint.
void inspect_threads_before_checkpoint();
// Follows the release of the threads. Notes an unreproducible event unless all other application
// threads are blocked as before, and no mapping can change.
void start_strict_checks();
// For a restored process, until its first checkpoint.
void stop_strict_checks();
// Notes an unreproducible event if another application thread has run since then.
void check_idle_threads();

}  // namespace tidemark
