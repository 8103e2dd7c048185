#pragma once

#include <sys/uio.h>

#include <span>

#include "restart/log/call_table.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

// One system call of the application. Its description is refined by the arguments.
class Call : public CallDescription {
 public:
  Call(const CallDescription& description, const SystemCallArguments& arguments);

  // Not inline: cancellation can unwind a function with destructors only from a call.
  long execute_call() const;

  int get_descriptor() const { return has_descriptor ? static_cast<int>(arguments[0]) : -1; }
  // Empty if the call has no path.
  const char* get_path() const;
  // The descriptor that get_path() is relative to.
  int get_directory() const;
  // The calls that open a file are all expressed as openat().
  int get_open_flags() const { return number == SYS_openat ? static_cast<int>(arguments[2]) : 0; }
  // For Effect::write: whether argument 3 is the file offset.
  bool has_offset() const { return number == SYS_pwrite64 || number == SYS_pwritev; }

  // The buffers that the call writes out or fills.
  std::span<const iovec> get_segments() const;
  size_t get_buffer_size() const;
  // The number of bytes of get_segments() that the call has filled if it returned `result`.
  size_t get_result_size(long result) const;
  uint64_t compute_checksum() const;

  SystemCallArguments arguments;

 private:
  void refine_open();
  void refine_vector_transfer();
  void refine_fcntl();
  void refine_ioctl();

  iovec buffer_{};
};

// Calls function(const std::byte* data, size_t size) for the first `size` bytes of `segments`.
template <class Function>
void for_each_segment(std::span<const iovec> segments, size_t size, Function&& function) {
  for (const iovec& segment : segments) {
    const size_t part_size = std::min(segment.iov_len, size);
    if (part_size != 0) function(static_cast<std::byte*>(segment.iov_base), part_size);
    size -= part_size;
  }
}

}  // namespace tidemark
