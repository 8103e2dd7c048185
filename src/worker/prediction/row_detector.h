// Finds the exact size of an array's rows from the addresses of the first faults in its region.
#pragma once

#include <map>
#include <thread>
#include <vector>

#include "protocol/types/worker_messages.h"

namespace tidemark {

// A loop over a column strip first accesses each row at the same column, so those addresses are
// exactly one row apart. That requires a fault for each page, without read-ahead.
class RowDetector {
 public:
  // `offset` counts bytes from the start of the region.
  void record_fault(std::thread::id thread, uint64_t offset) {
    offsets_[thread].push_back(static_cast<int64_t>(offset));
  }
  bool has_enough_faults(std::thread::id thread) const;
  // The pattern with the most rows among those of all threads.
  RowPattern find_pattern() const;

 private:
  std::map<std::thread::id, std::vector<int64_t>> offsets_;
};

}  // namespace tidemark
