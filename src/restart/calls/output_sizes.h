// Detects output files that a wrapper, or other code that has run again before a restore, has
// truncated, rewritten or removed. A replay repeats no finished write, so their contents
// would be missing. It skips the files that guarded_outputs.h vouches for. Only the initial thread
// calls these functions.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace tidemark {

class Call;
struct CallRecord;
struct PathChange;
struct SavedDescriptor;

// A restored process sets it to the CLOCK_REALTIME at which its command started, if any code of the
// command has run before the restore. The check resets it to 0.
inline constinit int64_t rerun_start_time_ns = 0;

// For a checkpoint with the open files `descriptors`, while the other threads are suspended.
void measure_output_sizes(const std::vector<SavedDescriptor>& descriptors);
// The canonical paths of the files that the rank has written, except on other hosts' own disks. It
// requires the loaded records.
std::set<std::string> list_output_paths(const std::vector<PathChange>& path_changes);
// Notes which files have changed since the command's start. It requires the loaded records, and
// precedes the replay, during which other ranks may change the same files.
void inspect_output_files(const std::vector<PathChange>& path_changes);
// Precedes the repetition of each call in an attached replay.
void update_output_sizes(const Call& call, const CallRecord& record);
// Follows the last repetition, and may fail the replay.
void check_output_sizes();

}  // namespace tidemark
