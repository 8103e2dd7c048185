// Executes and records the calls with the treatments `input` and `output`.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "common/bytes.h"
#include "restart/log/call.h"

namespace tidemark {

// For the initial thread, inside a RecordingScope. Returns the call's result.
long record_call(const Call& call);
// Likewise, for the last intent of a replay, which has just been executed.
long record_intent_result(const Call& call, CallRecord intent, long result,
                          const Bytes& attachment);
// For the other threads, and while the log is not active.
long execute_unrecorded_call(const Call& call);
// Whether a thread is inside such a call that a restored process must not repeat.
bool is_unrecorded_effect_in_progress();

// Precedes the record of a live commit. Syncs the last write.
void finish_interval_writes();

// The status of the call's path, if that exists.
std::optional<struct stat> find_path_status(const Call& call);
// `stream` may be -1, and `result` an error.
void count_stream_bytes(const Call& call, int stream, long result);

}  // namespace tidemark
