// The files that the rank has written on a host's own disk. Another host has no file at such a
// path, or that of another rank. Only the initial thread calls these functions.
#pragma once

#include "restart/calls/call.h"

namespace tidemark {

// Precedes the records of each live call. It fails the replay if the call opens a file for reading
// that is on an earlier host.
void track_local_outputs(const Call& call);
// Requires the loaded records.
void restore_local_outputs();

}  // namespace tidemark
