// Writable shared mappings that no other process can access, such as the POSIX semaphore of a lock
// of Python's multiprocessing module. A checkpoint saves them like private memory.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/posix.h"

namespace tidemark {

// For a writable line of /proc/self/maps with a shared mapping. Call it while no thread can fork.
bool is_exclusive_mapping(AddressRange range, uint64_t inode, std::string_view name);
// Precedes each fork, whose child inherits the mappings. Thread-safe.
void clear_exclusive_mappings();
// Makes a restored mapping shared again, for later children. Returns a negated error number.
long restore_exclusive_mapping(AddressRange range);

}  // namespace tidemark
