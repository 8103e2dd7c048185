// The application's clocks. Their monotonic ones continue across a restore on a host with another
// uptime.
#pragma once

#include <cstdint>
#include <ctime>

#include "restart/log/process_resource.h"

namespace tidemark {

// Redirects the functions that read clocks or random values without a system call. Call it once.
void redirect_clock_functions();
// Records the readings that the C library takes for itself. Call it again after a restore. It fails
// on kernels that seal the vDSO.
void redirect_vdso();
bool is_vdso_redirected();

// clock_gettime() for the application. Returns 0 or a negated error number.
long read_application_clock(clockid_t clock, timespec* time);
// Converts a deadline on the application's `clock` to the kernel's.
timespec to_kernel_time(clockid_t clock, const timespec& time);
// Likewise for a timeout, which keeps its length if the program has added it to a replayed reading.
timespec to_kernel_deadline(clockid_t clock, const timespec& deadline);

// The application's CLOCK_MONOTONIC, without a record.
int64_t read_monotonic_time_ns();

// Translates the identifier in a clock of clock_getcpuclockid() or pthread_getcpuclockid().
int translate_clock_id(int clock);

// The origins of the clocks.
ProcessResource& get_clock_resource();

}  // namespace tidemark
