// A replay could not repeat an output that depends on an event. Such an output therefore follows an
// *interval checkpoint*, which needs no commit. See journal/decisions/interval-checkpoints.md.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Call once, on the initial thread.
void prepare_interval_checkpoints();

// For the initial thread, outside a RecordingScope. Returns whether it has taken a checkpoint, and
// again true in each process that restores it. No replay then runs the program before `output`.
bool take_checkpoint_before_output(const Call& output);
// Likewise if the log has stopped for a subprocess that has ended, which no replay then repeats.
bool take_checkpoint_after_subprocess();

}  // namespace tidemark
