// The files that the program maps after a checkpoint. The log has the contents of a library, or a
// hash of them. Any other file is an unlogged input.
#pragma once

#include <optional>
#include <string>

#include "restart/log/call.h"

namespace tidemark {

// Returns nothing if the bytes in [begin, end) cannot be read.
std::optional<uint64_t> hash_file_range(int descriptor, int64_t begin, int64_t end);

// Precedes each mmap() of the application, on any thread. In a replay it may return a memory file
// with logged contents, which the caller maps in place of the call's descriptor, and closes.
// Otherwise it returns -1.
int prepare_mapping(const Call& call);

// In a replay: a memory file with the contents of `path` in [offset, offset + size), if a remaining
// record has removed that mapped file. Otherwise -1.
int copy_removed_file(const std::string& path, int64_t offset, size_t size);

// Precedes a new log.
void clear_logged_library();

}  // namespace tidemark
