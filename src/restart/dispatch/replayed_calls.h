// Replays the calls with the treatments `input` and `output`.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// For the initial thread, inside a RecordingScope. Requires is_replaying(). Returns the result.
long replay_call(const Call& call);

}  // namespace tidemark
