// mprotect() can make a shared mapping writable between two checkpoints, and a replay would repeat
// the stores through it.
#pragma once

#include <array>
#include <atomic>

#include "common/posix.h"

namespace tidemark {

// The ranges that have had a shared mapping with write access. Thread-safe and async-signal-safe.
class SharedMappings {
 public:
  void add_range(AddressRange range);
  bool may_overlap(AddressRange range) const;
  // Precedes mprotect() with PROT_WRITE, and ends the log if `range` has such a mapping.
  void check_write_access(AddressRange range) const;

 private:
  std::array<std::pair<std::atomic<uintptr_t>, std::atomic<uintptr_t>>, 64> ranges_{};
  // Beyond the array's size, any range may have one.
  std::atomic<size_t> range_count_ = 0;
};

inline constinit SharedMappings shared_mappings;

}  // namespace tidemark
