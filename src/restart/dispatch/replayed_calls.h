// Replays the calls with the treatments `input` and `output`.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// For the initial thread, inside a RecordingScope. Requires is_replaying(). Returns the result.
long replay_call(const Call& call);

// Returns the next record, which it has not consumed. The replay fails unless it has the given kind
// (or is an intent, for `call`), number and checksum. `name` describes what the program does.
const CallRecord& expect_record(CallRecordKind kind, int number, uint64_t checksum,
                                const char* name);

}  // namespace tidemark
