// A restored program has the identifiers and clocks of its first process. These functions convert
// them to the kernel's, for the calls that the call log does not record.
#pragma once

#include <linux/futex.h>

#include "restart/system/raw_system_call.h"

namespace tidemark {

using PathBuffer = std::array<char, 256>;

// Returns `path`, or for /proc/PID and /proc/PID/task/TID its translation in `buffer`.
const char* translate_proc_path(const char* path, PathBuffer& buffer);
// For the clock of clock_getcpuclockid() or pthread_getcpuclockid().
int translate_clock_id(int clock);
// Executes a call of the application that has no CallDescription.
long execute_translated_call(long number, SystemCallArguments arguments);

// The last one is FUTEX_LOCK_PI2, which is newer than the oldest supported kernel headers.
constexpr int kPriorityInheritanceOperations[] = {FUTEX_LOCK_PI_PRIVATE, FUTEX_UNLOCK_PI_PRIVATE,
                                                  FUTEX_TRYLOCK_PI_PRIVATE,
                                                  13 | FUTEX_PRIVATE_FLAG};

// Whether `operation` locks or unlocks a private futex with priority inheritance.
bool is_priority_inheritance_operation(long operation);
// Such a futex holds its owner's identifier, which the kernel would not find. This implements the
// operation with ordinary waits, for the thread with the original `thread_id`.
long emulate_priority_inheritance(const SystemCallArguments& arguments, int thread_id);

}  // namespace tidemark
