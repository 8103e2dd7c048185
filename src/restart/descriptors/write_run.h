// A write run is a sequence of writes that extend one file, with no input of the program between
// them: no other call, clock reading, grant or commit. Only its first write waits for the backup.
// A successor that knows of that one makes the others again, and the file shows whether they
// differ.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Follows each recorded or replayed call, which ends the run unless it extends a file. If
// `is_repetition`, a predecessor may have continued the run.
void update_write_run(const CallRecord& record, bool is_repetition);
// Thread-safe.
void end_write_run();

// Whether the write of `record` to a file of `file_size` bytes continues the run. Reports a
// divergence if a predecessor has written other bytes there.
bool continues_write_run(const Call& call, const CallRecord& record, int64_t file_size);

}  // namespace tidemark
