// A snapshot describes a large or unreadable input by its change time, which the job's own changes
// and their rollback renew. The functions block, and throw std::exception.
#pragma once

#include <map>

#include "snapshot/undo_directory.h"

namespace tidemark {

// Follows the application of a file's earliest record.
void add_renewed_change_time(const UndoDirectory& journal, uint64_t barrier_count,
                             const UndoRecord& record);

class RenewedChangeTimes {
 public:
  explicit RenewedChangeTimes(const UndoDirectory& journal);

  // Whether the times are equal, or only rollbacks have led from the first to the second.
  bool is_equivalent(int64_t expected_time_ns, int64_t present_time_ns) const;

 private:
  // By the later times.
  std::multimap<int64_t, int64_t> earlier_times_ns_;
};

}  // namespace tidemark
