// Where each mount numbers the inodes itself, only its path identifies an output file on another
// host. The bytes of the rank's last write tell it from a file that has replaced it.
#pragma once

#include "restart/descriptors/file_location.h"
#include "restart/log/call.h"

namespace tidemark {

// Follows each recorded or replayed call, and precedes the repetition of an intent.
void update_write_sample(const Call& call, const CallRecord& record);
// Precedes a checkpoint. Drops the samples that unlogged calls have invalidated.
void drop_outdated_sample(int descriptor, const FileLocation& location);
// Follows the restore of `descriptor`, which was at `location`.
void request_sample_check(int descriptor, const FileLocation& location);
// Precedes the first live call. The replay fails if such a file lacks its sample.
void check_write_samples();

}  // namespace tidemark
