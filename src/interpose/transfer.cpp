#include "interpose/transfer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "interpose/value_observer.h"
#include "interpose/wrappers.h"

namespace tidemark {
namespace {

// Linux transfers no more in one call.
constexpr size_t kMaxTransferSize = 0x7ffff000;
// For descriptors on which the boundaries of calls are visible. It exceeds any datagram.
constexpr size_t kMaxAtomicSize = size_t{64} << 20;

}  // namespace

Transfer::Transfer(Direction direction, int descriptor, std::span<const iovec> segments,
                   int message_flags)
    : direction_(direction), segments_(segments), message_flags_(message_flags) {
  for (const iovec& segment : segments) {
    if (direction == Direction::output) report_output(segment.iov_base, segment.iov_len);
    size_ += std::min(segment.iov_len, kMaxTransferSize - size_);
  }
  struct stat status {};
  if (size_ <= chunk_size_ || ::fstat(descriptor, &status) != 0) return;
  const bool is_channel = S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
  if (is_channel ||
      (direction == Direction::output && (::fcntl(descriptor, F_GETFL) & O_APPEND) != 0)) {
    chunk_size_ = std::min(size_, kMaxAtomicSize);
  }
  // A second call could block although data has arrived.
  if (is_channel && direction == Direction::input &&
      (message_flags & (MSG_WAITALL | MSG_PEEK)) != MSG_WAITALL) {
    size_ = chunk_size_;
  }
}

iovec Transfer::prepare_chunk(std::byte* buffer, size_t offset) const {
  const iovec chunk{buffer, std::min(chunk_size_, size_ - offset)};
  // With MSG_TRUNC, TCP counts bytes that it does not store.
  if (direction_ == Direction::output || (message_flags_ & MSG_TRUNC) != 0) {
    copy_chunk(Direction::output, chunk, offset);
  }
  return chunk;
}

void Transfer::complete_chunk(iovec chunk, size_t offset, size_t transferred_size) const {
  if (direction_ == Direction::output) {
    report_bytes(chunk.iov_base, transferred_size);
    // The socket refers to the pages until it has sent them, so the buffer needs new ones.
    if ((message_flags_ & MSG_ZEROCOPY) != 0) {
      TIDEMARK_CHECK(chunk.iov_len == 0 ||
                     ::mmap(chunk.iov_base, chunk.iov_len, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
    }
    return;
  }
  // With MSG_TRUNC, `transferred_size` is that of the whole datagram.
  copy_chunk(Direction::input, {chunk.iov_base, std::min(chunk.iov_len, transferred_size)}, offset);
}

void Transfer::copy_chunk(Direction direction, iovec chunk, size_t offset) const {
  auto* local = static_cast<std::byte*>(chunk.iov_base);
  size_t remaining_size = chunk.iov_len;
  for (const iovec& segment : segments_) {
    if (offset >= segment.iov_len) {
      offset -= segment.iov_len;
      continue;
    }
    std::byte* application = static_cast<std::byte*>(segment.iov_base) + offset;
    const size_t size = std::min(segment.iov_len - offset, remaining_size);
    if (size == 0) break;
    if (direction == Direction::input) {
      std::memcpy(application, local, size);
    } else {
      std::memcpy(local, application, size);
    }
    local += size;
    remaining_size -= size;
    offset = 0;
  }
}

}  // namespace tidemark
