// Repeats writes that a failed process may not have executed, or whose bytes were lost with its
// host's cache. Each function takes the first `size` bytes of `segments`, and returns 0 or a
// negated error number.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tidemark {

// Creates the absent directories above the absolute `path`, with the mode 0700.
void create_parent_directories(const std::string& path);

// Whether pread() accepts the descriptor, with any buffer.
bool is_readable(int descriptor);
// Reads up to `max_size` bytes, also unless is_readable(). The process keeps its record locks.
long read_bytes(int descriptor, int64_t offset, size_t max_size, std::vector<std::byte>& bytes);

// Ignores O_APPEND. A negative `offset` writes at the descriptor's offset, as for a pipe. Returns
// 0 or a negated error number. The bytes that precede an error are added to `written_size`.
long write_segments(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset,
                    size_t* written_size = nullptr);

// Whether the file has other data at `offset`, apart from holes.
bool has_other_bytes(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset);
bool has_equal_bytes(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset);

// For a descriptor with O_APPEND whose file had `offset` bytes before the write. Appends what the
// file lacks after that offset. Processes outside the job may have appended meanwhile. The replay
// fails if the file has the bytes more than once. The results are as for write_segments().
long complete_append(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset,
                     size_t& written_size);

}  // namespace tidemark
