// The read, write, send and recv families.
#include <sys/socket.h>
#include <unistd.h>

#include <climits>

#include "interpose/transfer.h"
#include "interpose/value_observer.h"
#include "interpose/wrappers.h"

namespace tidemark {
namespace {

constexpr Direction kInput = Direction::input;
constexpr Direction kOutput = Direction::output;

// False for arguments that the kernel refuses before it accesses a buffer.
bool has_shared_segment(const iovec* segments, size_t count) {
  if (segments == nullptr || count > IOV_MAX) return false;
  bool has_shared = is_shared(segments);
  for (const iovec& segment : std::span(segments, count)) {
    if (segment.iov_len > SSIZE_MAX) return false;
    has_shared |= is_shared(segment.iov_base);
  }
  return has_shared;
}

// Negative values are invalid, or stand for the file offset.
off_t advance_position(off_t position, size_t offset) {
  return position < 0 ? position : static_cast<off_t>(position + offset);
}

// Follows a call on local memory, and returns its `result`. Only the bytes that it has sent are
// known to be readable.
ssize_t report_transfer(Direction direction, const iovec* segments, ssize_t result) {
  if (direction != kOutput || value_observer == nullptr) return result;
  for (ssize_t rest = result; rest > 0; ++segments) {
    const size_t size = std::min<size_t>(segments->iov_len, rest);
    report_bytes(segments->iov_base, size);
    rest -= static_cast<ssize_t>(size);
  }
  return result;
}

// `call` takes (void* data, size_t size, size_t offset).
template <class Call>
ssize_t transfer_buffer(Direction direction, int descriptor, const void* data, size_t size,
                        Call call, int message_flags = 0) {
  const iovec segment{const_cast<void*>(data), size};
  if (!is_shared(data) || size > SSIZE_MAX) [[likely]] {
    return report_transfer(direction, &segment, call(segment.iov_base, size, 0));
  }
  return Transfer(direction, descriptor, {&segment, 1}, message_flags)
      .run_chunks(
          [&](iovec chunk, size_t offset) { return call(chunk.iov_base, chunk.iov_len, offset); });
}

// `call` takes (const iovec* segments, int count, size_t offset).
template <class Call>
ssize_t transfer_segments(Direction direction, int descriptor, const iovec* segments, int count,
                          Call call) {
  if (!has_shared_segment(segments, count))
    return report_transfer(direction, segments, call(segments, count, 0));
  return Transfer(direction, descriptor, {segments, static_cast<size_t>(count)})
      .run_chunks([&](iovec chunk, size_t offset) { return call(&chunk, 1, offset); });
}

ssize_t wrap_read(int descriptor, void* data, size_t size) {
  return transfer_buffer(kInput, descriptor, data, size, [=](void* chunk, size_t length, size_t) {
    return ::read(descriptor, chunk, length);
  });
}

ssize_t wrap_write(int descriptor, const void* data, size_t size) {
  return transfer_buffer(kOutput, descriptor, data, size, [=](void* chunk, size_t length, size_t) {
    return ::write(descriptor, chunk, length);
  });
}

ssize_t wrap_pread(int descriptor, void* data, size_t size, off_t position) {
  return transfer_buffer(
      kInput, descriptor, data, size, [=](void* chunk, size_t length, size_t offset) {
        return ::pread(descriptor, chunk, length, advance_position(position, offset));
      });
}

ssize_t wrap_pwrite(int descriptor, const void* data, size_t size, off_t position) {
  return transfer_buffer(
      kOutput, descriptor, data, size, [=](void* chunk, size_t length, size_t offset) {
        return ::pwrite(descriptor, chunk, length, advance_position(position, offset));
      });
}

template <Direction kDirection>
ssize_t wrap_vector(int descriptor, const iovec* segments, int count) {
  return transfer_segments(kDirection, descriptor, segments, count,
                           [=](const iovec* chunks, int length, size_t) {
                             return kDirection == kInput ? ::readv(descriptor, chunks, length)
                                                         : ::writev(descriptor, chunks, length);
                           });
}

template <Direction kDirection>
ssize_t wrap_positioned_vector(int descriptor, const iovec* segments, int count, off_t position) {
  return transfer_segments(
      kDirection, descriptor, segments, count, [=](const iovec* chunks, int length, size_t offset) {
        const off_t start = advance_position(position, offset);
        return kDirection == kInput ? ::preadv(descriptor, chunks, length, start)
                                    : ::pwritev(descriptor, chunks, length, start);
      });
}

template <Direction kDirection>
ssize_t wrap_flagged_vector(int descriptor, const iovec* segments, int count, off_t position,
                            int flags) {
  return transfer_segments(
      kDirection, descriptor, segments, count, [=](const iovec* chunks, int length, size_t offset) {
        const off_t start = advance_position(position, offset);
        return kDirection == kInput ? ::preadv2(descriptor, chunks, length, start, flags)
                                    : ::pwritev2(descriptor, chunks, length, start, flags);
      });
}

ssize_t wrap_recvfrom(int descriptor, void* data, size_t size, int flags, sockaddr* address,
                      socklen_t* address_size) {
  const auto receive_chunk = [=](void* chunk, size_t length, size_t) {
    return ::recvfrom(descriptor, chunk, length, flags, address, address_size);
  };
  return transfer_buffer(kInput, descriptor, data, size, receive_chunk, flags);
}

ssize_t wrap_recv(int descriptor, void* data, size_t size, int flags) {
  const auto receive_chunk = [=](void* chunk, size_t length, size_t) {
    return ::recv(descriptor, chunk, length, flags);
  };
  return transfer_buffer(kInput, descriptor, data, size, receive_chunk, flags);
}

ssize_t wrap_sendto(int descriptor, const void* data, size_t size, int flags,
                    const sockaddr* address, socklen_t address_size) {
  const auto send_chunk = [=](void* chunk, size_t length, size_t) {
    return ::sendto(descriptor, chunk, length, flags, address, address_size);
  };
  return transfer_buffer(kOutput, descriptor, data, size, send_chunk, flags);
}

ssize_t wrap_send(int descriptor, const void* data, size_t size, int flags) {
  const auto send_chunk = [=](void* chunk, size_t length, size_t) {
    return ::send(descriptor, chunk, length, flags);
  };
  return transfer_buffer(kOutput, descriptor, data, size, send_chunk, flags);
}

bool is_shared_message(const msghdr* message) {
  return message != nullptr && has_shared_segment(message->msg_iov, message->msg_iovlen);
}

// The address and the ancillary data accompany the first chunk.
msghdr make_chunk_message(const msghdr& message, iovec& chunk, size_t offset) {
  msghdr chunk_message = offset == 0 ? message : msghdr{};
  chunk_message.msg_iov = &chunk;
  chunk_message.msg_iovlen = 1;
  return chunk_message;
}

ssize_t wrap_sendmsg(int descriptor, const msghdr* message, int flags) {
  if (!is_shared_message(message)) {
    const ssize_t result = ::sendmsg(descriptor, message, flags);
    return result < 0 ? result : report_transfer(kOutput, message->msg_iov, result);
  }
  return Transfer(kOutput, descriptor, {message->msg_iov, message->msg_iovlen}, flags)
      .run_chunks([&](iovec chunk, size_t offset) {
        const msghdr chunk_message = make_chunk_message(*message, chunk, offset);
        return ::sendmsg(descriptor, &chunk_message, flags);
      });
}

ssize_t wrap_recvmsg(int descriptor, msghdr* message, int flags) {
  if (!is_shared_message(message)) return ::recvmsg(descriptor, message, flags);
  return Transfer(kInput, descriptor, {message->msg_iov, message->msg_iovlen}, flags)
      .run_chunks([&](iovec chunk, size_t offset) {
        msghdr chunk_message = make_chunk_message(*message, chunk, offset);
        const ssize_t result = ::recvmsg(descriptor, &chunk_message, flags);
        if (result < 0) return result;
        if (offset == 0) {
          message->msg_namelen = chunk_message.msg_namelen;
          message->msg_controllen = chunk_message.msg_controllen;
          message->msg_flags = 0;
        }
        message->msg_flags |= chunk_message.msg_flags;
        return result;
      });
}

ssize_t wrap_read_chk(int descriptor, void* data, size_t size, size_t capacity) {
  check_capacity(size, capacity);
  return wrap_read(descriptor, data, size);
}

ssize_t wrap_pread_chk(int descriptor, void* data, size_t size, off_t position, size_t capacity) {
  check_capacity(size, capacity);
  return wrap_pread(descriptor, data, size, position);
}

ssize_t wrap_recv_chk(int descriptor, void* data, size_t size, size_t capacity, int flags) {
  check_capacity(size, capacity);
  return wrap_recv(descriptor, data, size, flags);
}

ssize_t wrap_recvfrom_chk(int descriptor, void* data, size_t size, size_t capacity, int flags,
                          sockaddr* address, socklen_t* address_size) {
  check_capacity(size, capacity);
  return wrap_recvfrom(descriptor, data, size, flags, address, address_size);
}

}  // namespace

std::vector<Redirection> list_descriptor_wrappers() {
  return {{"read", wrap_read},
          {"__read_chk", wrap_read_chk},
          {"write", wrap_write},
          {"pread", wrap_pread},
          {"pread64", wrap_pread},
          {"__pread_chk", wrap_pread_chk},
          {"__pread64_chk", wrap_pread_chk},
          {"pwrite", wrap_pwrite},
          {"pwrite64", wrap_pwrite},
          {"readv", wrap_vector<kInput>},
          {"writev", wrap_vector<kOutput>},
          {"preadv", wrap_positioned_vector<kInput>},
          {"preadv64", wrap_positioned_vector<kInput>},
          {"pwritev", wrap_positioned_vector<kOutput>},
          {"pwritev64", wrap_positioned_vector<kOutput>},
          {"preadv2", wrap_flagged_vector<kInput>},
          {"preadv64v2", wrap_flagged_vector<kInput>},
          {"pwritev2", wrap_flagged_vector<kOutput>},
          {"pwritev64v2", wrap_flagged_vector<kOutput>},
          {"recv", wrap_recv},
          {"__recv_chk", wrap_recv_chk},
          {"recvfrom", wrap_recvfrom},
          {"__recvfrom_chk", wrap_recvfrom_chk},
          {"recvmsg", wrap_recvmsg},
          {"send", wrap_send},
          {"sendto", wrap_sendto},
          {"sendmsg", wrap_sendmsg}};
}

}  // namespace tidemark
