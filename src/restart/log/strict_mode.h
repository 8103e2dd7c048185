// Detects two sources of nondeterminism that make no system call: memory that other processes can
// change, and in strict mode the time-stamp counter.
#pragma once

#include <string_view>

#include "common/posix.h"

namespace tidemark {

// Whether the RDTSC instruction faults on the calling thread.
bool is_timestamp_trapped();
// For the calling thread. Its children inherit the trap.
void set_timestamp_trap(bool is_enabled);
// RDTSC is no event in `code`, which uses the counter only to limit its spinning.
void exempt_timestamp_code(AddressRange code);

// Whether `path` names a library or the C library's data, which are replaced, not rewritten.
bool is_system_data(std::string_view path);

}  // namespace tidemark
