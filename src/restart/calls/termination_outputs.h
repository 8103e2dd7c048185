// A replay omits a SIGTERM from outside, and with it the messages that the program has printed in
// response. The log therefore has the bytes of each write to a standard stream after that signal,
// and the replay prints those that the program does not.
#pragma once

#include "restart/calls/call.h"

namespace tidemark {

// record_call() that also logs the bytes of such a write.
long record_call_with_termination_output(const Call& call);
// Replays the next records if they are such writes, until one equals `next_call`, which may be
// null.
void repeat_termination_outputs(const Call* next_call);

}  // namespace tidemark
