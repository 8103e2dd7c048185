// A replay omits a SIGTERM from outside, so the program does not repeat the calls that it has made
// in response. Each record after that signal is therefore optional. If the program makes another
// call, the replay skips the record:
//   - A write to a standard stream is printed; see skipped_lines.h.
//   - A write that has extended one of the program's open files is undone, unless another process
//     may have written to that file too.
//   - Any other effect, such as a rename or a lock, fails the replay.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// record_call() that also logs the bytes of a write after SIGTERM.
long record_call_with_termination_output(const Call& call);
// Executes such a write at `offset`, where its file ends. It logs the modification times that the
// undoing needs, unless another process may have the file open.
long execute_termination_extension(const Call& call, int64_t offset);
// Skips the optional records up to that of `next_call`, which is null for a commit or a mapping.
// Returns whether the next record is an optional one of `next_call`.
bool skip_termination_records(const Call* next_call);
// Skips the next records if they are those of handlers that have returned, so that the program gets
// its own hints. The caller has a RecordingScope, or blocks signals.
void skip_termination_handlers();

}  // namespace tidemark
