// An exit after SIGTERM flushes the buffers of the standard streams, whose bytes the successor
// still has. So its next lines are dropped while they repeat, in order, lines of skipped writes;
// see termination_outputs.h. A program may have several buffers for one stream, so after the first
// new line that still holds for the next write from each buffer of a skipped write.
// Only the initial thread calls these functions.
#pragma once

#include <optional>

#include "restart/log/call.h"

namespace tidemark {

int64_t get_buffer_address(const Call& write);
void add_skipped_lines(int stream, const Call& write, int64_t buffer_address);
// `call` repeats no skipped line.
void note_new_lines(const Call& call);
// If `call` writes to a stream with skipped lines, passes the new bytes to `run_call`, and returns
// the result for the program.
std::optional<long> write_without_skipped_lines(const Call& call, long (*run_call)(const Call&));

}  // namespace tidemark
