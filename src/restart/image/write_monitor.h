// Lets the kernel record writes to the private pages that have stopped changing, so that later
// images need not hash them. See journal/decisions/checkpoint-costs.md.
#pragma once

#include "common/posix.h"

namespace tidemark {

// It uses the asynchronous write protection of userfaultfd: the first write to a protected page, by
// the program or by the kernel, succeeds and clears kWriteProtectedBit. Before Linux 6.7, or
// without permission, it protects nothing. Only the constructor allocates.
//
// It covers only the executable's static data and the heap of brk(). A registered mapping does not
// merge with a new neighbour, so the program's mremap() of a range from mmap() could fail.
class WriteMonitor {
 public:
  // Of an entry of /proc/self/pagemap.
  static constexpr uint64_t kWriteProtectedBit = uint64_t{1} << 57;

  WriteMonitor();
  bool is_available() const { return descriptor_.get() >= 0; }

  // Precedes the reading of the pagemap entries of `mapping`, which is private and anonymous.
  // Returns whether their kWriteProtectedBit is valid.
  bool begin_mapping(AddressRange mapping);
  // Offers a page for protection, in ascending order. Does nothing outside a mapping.
  void add_page(AddressRange page);
  void end_mapping();

 private:
  // Returns 0 or a negated error number.
  long set_protection(AddressRange range, bool is_protected) const;
  bool register_mapping();
  void protect_run();

  FileDescriptor descriptor_;
  // It is empty if no page is to be protected.
  AddressRange mapping_;
  bool is_registered_ = false;
  // The consecutive pages that were offered last.
  AddressRange run_;
};

}  // namespace tidemark
