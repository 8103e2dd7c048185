// The memory of windows. No checkpoint contains it, so a restored process creates it again.
#pragma once

#include <array>
#include <span>

#include "common/posix.h"
#include "worker/memory/page_table.h"

namespace tidemark {

// One sparse memory file for all windows of a process.
struct WindowFile {
  FileDescriptor descriptor = create_memory_file("tidemark-tiles", 0);
  size_t size_bytes = 0;
  // The pages that a WindowMemory::find_data_pages() found. The kernel cannot free them, so the
  // file has no others as long as it has this many.
  size_t data_page_count = 0;

  bool has_unknown_data() const {
    return measure_file(descriptor.get()) != data_page_count * kPageSize;
  }
};

enum class WindowAccess : uint8_t { none, read, write };

// A part of that file, which is mapped three times: for the program, without access at first, and
// then as a read-only and a writable *alias*. A forked child inherits none of them. The functions
// throw std::system_error.
class WindowMemory {
 public:
  // `file` must outlive this object. `address` is a multiple of kHugePageSize. Only the aligned
  // `extents` from there are mapped, and each alias follows at a distance of kAddressSpaceSize.
  WindowMemory(WindowFile& file, std::byte* address, PageRange extents, size_t twin_size);
  WindowMemory(const WindowMemory&) = delete;
  ~WindowMemory();

  // For a restored process, in which the mappings do not exist.
  void abandon_mappings();

  // The writable alias. It lacks the pages that move_pages() has given to the program.
  std::byte* get_alias() const { return get_mapping(WindowAccess::write); }
  // It lacks only the pages that move_pages() has given to the program for reading.
  const std::byte* get_read_only_alias() const { return get_mapping(WindowAccess::read); }
  // Private memory of `twin_size` bytes.
  std::byte* get_twin() const { return scratch_.data() + extents_.end; }

  // Changes the program's access, at a cost for each page.
  void protect_pages(PageRange pages, WindowAccess access) const;
  // The same for whole extents, at a cost for each extent: the program gets an alias's page tables.
  void move_pages(PageRange extents, WindowAccess old_access, WindowAccess access) const;
  // Makes the pages of `extents` that are not in `ranges` inaccessible in both aliases. Returns
  // false if there are any, and the kernel has no guard markers (Linux 6.15).
  bool guard_gaps(PageRange extents, std::span<const PageRange> ranges) const;

  // Allocates `extents`, which are holes that the program cannot access, as huge pages if it can.
  void allocate_extents(PageRange extents);
  // `access` is the program's to `pages`. It fills at most one hole.
  bool has_zero_page(PageRange pages, WindowAccess access) const;
  // Makes `pages` zero, and maps them for the program as at first. Requires that it cannot access
  // them. guard_gaps() must follow, because the kernel may remove guard markers with the pages.
  void free_pages(PageRange pages);
  // Finds the pages that have been accessed. Requires that the program cannot access `pages`.
  void find_data_pages(PageRange pages);
  // Requires a find_data_pages() after the last write. It reads no hole, which would fill it.
  bool is_zero(size_t offset, size_t size) const;

 private:
  // With WindowAccess::none, that of the program.
  std::byte* get_mapping(WindowAccess access) const {
    return address_ + to_index(access) * kAddressSpaceSize;
  }
  void add_data_page(size_t page);
  // The result of lseek() in pages of this window.
  size_t seek_page(size_t page, int whence) const;

  WindowFile& file_;
  std::byte* address_;
  PageRange extents_;
  // That of `address_`, modulo 2^64.
  size_t file_offset_;
  size_t data_page_count_ = 0;
  std::array<Mapping, 3> mappings_;
  // A flag per page that has data, and then the twin.
  Mapping scratch_;
};

}  // namespace tidemark
