// One I/O call of the application, as system calls on a bounce buffer.
#pragma once

#include <sys/uio.h>

#include <cerrno>
#include <span>

#include "interpose/scratch_buffer.h"

namespace tidemark {

enum class Direction { input, output };

// Async-signal-safe, except that accesses to shared memory may fault.
class Transfer {
 public:
  // `segments` must outlive the object. `message_flags` are those of send() or recv().
  Transfer(Direction direction, int descriptor, std::span<const iovec> segments,
           int message_flags = 0);

  // Calls transfer_chunk(iovec chunk, size_t offset), which is the system call, until a chunk is
  // short. Returns, and sets errno, as one system call for all segments would.
  template <class Function>
  ssize_t run_chunks(Function&& transfer_chunk) {
    const int initial_errno = errno;
    const ScratchBuffer buffer(chunk_size_);
    if (buffer.get_data() == nullptr) return -1;
    size_t offset = 0;
    while (true) {
      const iovec chunk = prepare_chunk(buffer.get_data(), offset);
      const ssize_t result = transfer_chunk(chunk, offset);
      if (result < 0 && offset == 0) return -1;
      if (result < 0) break;
      complete_chunk(chunk, offset, result);
      offset += result;
      if (static_cast<size_t>(result) != chunk.iov_len || offset == size_) break;
    }
    errno = initial_errno;
    return static_cast<ssize_t>(offset);
  }

 private:
  iovec prepare_chunk(std::byte* buffer, size_t offset) const;
  void complete_chunk(iovec chunk, size_t offset, size_t transferred_size) const;
  void copy_chunk(Direction direction, iovec chunk, size_t offset) const;

  Direction direction_;
  std::span<const iovec> segments_;
  int message_flags_;
  size_t size_ = 0;
  size_t chunk_size_ = ScratchBuffer::kPooledSize;
};

}  // namespace tidemark
