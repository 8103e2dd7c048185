// A write run is a sequence of writes that extend one file, with no input of the program between
// them: no other call, clock reading, grant or commit. Only its first write waits for the backup.
// A successor that knows of that one makes the others again, and the file shows whether they
// differ.
#pragma once

#include <atomic>

#include "restart/log/record.h"

namespace tidemark {

class WriteRun {
 public:
  // Adds a recorded or replayed call, which ends the run unless it extends a file. If
  // `is_repetition`, a predecessor may have continued the run.
  void add_record(const CallRecord& record, bool is_repetition);
  // Thread-safe.
  void end_run() { descriptor_ = -1; }
  // Whether `record` is a write at the end of the run.
  bool is_next_write(const CallRecord& record) const;
  // Whether a predecessor may have made the next write already.
  bool is_repeated() const { return is_repeated_; }

 private:
  std::atomic<int> descriptor_ = -1;
  int64_t end_offset_ = 0;
  bool is_repeated_ = false;
};

inline constinit WriteRun write_run;

}  // namespace tidemark
