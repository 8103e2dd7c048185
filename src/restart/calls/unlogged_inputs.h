// Inputs from outside the process that the log does not have: mapped files, the calls of other
// threads, and unknown calls. Each is an unreproducible event. After the last commit a replay reads
// them again, although an output of the failed process may have changed them since, directly or
// through another program. So the log gets each file's status before that output.
#pragma once

#include "restart/calls/call.h"
#include "restart/calls/log_state.h"

namespace tidemark {

// Any thread may call these two. `path` is absolute, or null if the input is no file.
void note_unlogged_input(const FixedMessage& reason, const char* path = nullptr);
// For an input call that is not recorded.
void note_unrecorded_input(const Call& call);

// Precedes each output of the initial thread. It ends the protection unless a file's status would
// show every change of the inputs. A replay fails if a status differs.
void check_unlogged_inputs(const Call& output);

// Both require suspended threads. The first precedes a new log.
void forget_logged_statuses();
void clear_unlogged_inputs();

}  // namespace tidemark
