// The memory of windows. No checkpoint contains it, so a restored process creates it again.
#pragma once

#include <span>

#include "common/posix.h"
#include "worker/memory/page_table.h"

namespace tidemark {

// One sparse memory file for all windows of a process.
struct WindowFile {
  FileDescriptor descriptor = create_memory_file("tidemark-tiles", 0);
  size_t size_bytes = 0;
  // The pages for which a WindowMemory::has_data() holds. The kernel cannot free them, so the file
  // has no others as long as it has this many.
  size_t data_page_count = 0;

  bool has_unknown_data() const {
    return measure_file(descriptor.get()) != data_page_count * kPageSize;
  }
};

// A part of that file, which is mapped twice: for the program, without access at first, and as an
// always-writable alias. A forked child inherits neither. Throws std::system_error.
class WindowMemory {
 public:
  // `file` must outlive this object. `twin_size` may be 0.
  WindowMemory(WindowFile& file, std::byte* address, size_t size, size_t twin_size);
  WindowMemory(const WindowMemory&) = delete;
  ~WindowMemory();

  // For a restored process, in which the mappings do not exist.
  void abandon_mappings();

  std::byte* get_alias() const { return alias_.data(); }
  // Private memory of `twin_size` bytes.
  std::byte* get_twin() const { return scratch_.data() + size_ / kPageSize; }

  // `protection` is an argument of mprotect().
  void protect_pages(PageRange pages, int protection) const;
  // Makes the gaps between `ranges` inaccessible under any protection. Returns whether the kernel
  // has guard markers (Linux 6.15).
  bool guard_gaps(std::span<const PageRange> ranges) const;

  // Finds the pages that have been accessed. Requires that the program cannot access `pages`.
  void find_data_pages(PageRange pages);
  // Returns false only if the bytes were zero at the last find_data_pages().
  bool has_data(size_t offset, size_t size) const;

 private:
  // The result of lseek() in pages of this window.
  size_t seek_page(size_t page, int whence) const;

  WindowFile& file_;
  size_t file_offset_;
  size_t size_;
  size_t data_page_count_ = 0;
  Mapping view_;
  Mapping alias_;
  // A flag per page for has_data(), and then the twin.
  Mapping scratch_;
};

}  // namespace tidemark
