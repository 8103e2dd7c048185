// Makes pages fault without splitting their mapping, on kernels without guard markers.
// See journal/decisions/write-tracking.md.
#pragma once

#include <span>

#include "common/posix.h"

namespace tidemark {

// A userfaultfd in its missing and minor modes (Linux 5.14). In registered memory the kernel
// creates no page table entry by itself, whether or not the file has the page. An access without an
// entry raises SIGBUS in its thread, or fails its system call with EFAULT, so no thread is needed.
class PageTrap {
 public:
  // If the kernel lacks these modes or refuses them to this process, register_memory() fails.
  PageTrap();

  // `memory` maps a memory file, and stays registered until it is mapped anew. Its existing page
  // table entries remain. Returns whether the kernel accepted the range.
  [[nodiscard]] bool register_memory(std::span<std::byte> memory) const;
  // Creates the missing page table entries of registered `memory`, up to the first hole of its
  // file. Returns the offset of that hole in bytes, or the size of `memory`.
  [[nodiscard]] size_t map_memory(std::span<std::byte> memory) const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace tidemark
