// Makes the holes of a memory file fault, for kernels without guard markers.
// See journal/write-tracking.md.
#pragma once

#include <span>

#include "common/posix.h"

namespace tidemark {

// A userfaultfd in its missing mode. It needs no thread, because the kernel raises SIGBUS in the
// thread that touches a hole, and fails a system call with EFAULT.
class HoleTrap {
 public:
  // The trap stays unavailable if the kernel lacks userfaultfd or refuses it to this process.
  HoleTrap();

  bool is_available() const { return descriptor_.get() >= 0; }
  // Traps the holes of `memory`, which maps a memory file, until it is mapped anew. Returns whether
  // the kernel accepted the range.
  [[nodiscard]] bool register_memory(std::span<std::byte> memory) const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace tidemark
