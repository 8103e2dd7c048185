// Detects output files that a wrapper, or other code that has run again before a restore, has
// truncated, overwritten or removed. A replay repeats no finished write, so their contents
// would be missing. Only the initial thread calls these functions.
#pragma once

#include <cstdint>
#include <vector>

#include "common/fields.h"

namespace tidemark {

class Call;
struct CallRecord;
struct PathChange;
struct SavedDescriptor;

// The code of a restored process's command that has run before the restore.
struct RerunCode {
  // The CLOCK_REALTIME at which the command started, or 0 if there is no such code.
  int64_t start_time_ns = 0;
  // The command is neither the program nor its interpreter.
  bool has_wrapper = false;
  // The bytes that it has written to any descriptor.
  int64_t written_size = 0;
  TIDEMARK_FIELDS(start_time_ns, has_wrapper, written_size)
};
inline constinit RerunCode rerun_code;

// For a checkpoint with the open files `descriptors`, while the other threads are suspended.
void measure_output_sizes(const std::vector<SavedDescriptor>& descriptors);
// Notes which files have changed since the command's start. It requires the loaded records, and
// precedes the replay, during which other ranks may change the same files.
void inspect_output_files(const std::vector<PathChange>& path_changes);
// Precedes the repetition of each call in an attached replay.
void update_output_sizes(const Call& call, const CallRecord& record);
// Follows the last repetition, and may fail the replay.
void check_output_sizes();

}  // namespace tidemark
