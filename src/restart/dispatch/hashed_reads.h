// Bounds the file contents that one interval logs. Beyond the bound, the record of a read has only
// a hash, and the interval ends with a commit checkpoint. So only a replay after the last commit
// meets such a record, and it reads the file again. See journal/decisions/large-reads.md.
#pragma once

#include "restart/log/call.h"
#include "restart/log/record.h"

namespace tidemark {

// Appends the record of a finished call with its data, or with their hash. If the buffer is full,
// it first sends the earlier records to the backup.
void append_call_record(const Call& call, CallRecord record);
bool is_hashed_read(const Call& call, const CallRecord& record);
// Requires is_hashed_read(). The replay fails unless the file has the same bytes.
void repeat_hashed_read(const Call& call, const CallRecord& record);
// Whether `output` may change or remove a file that a replay would read again.
bool may_destroy_hashed_input(const Call& output);
// Follows an interval checkpoint, after which no replay repeats the earlier reads.
void clear_hashed_inputs();
// Follows each commit, live and in a replay.
void reset_read_volume();

}  // namespace tidemark
