// The files that the rank has written on a host's own disk. Another host has no file at such a
// path, or that of another rank. Only the initial thread calls these functions.
#pragma once

#include "restart/calls/call.h"

namespace tidemark {

// Precedes the records of each live call. It fails the replay if the call reads a file that is on
// an earlier host, or opens it with O_RDONLY.
void track_local_outputs(const Call& call);
// Precedes each live commit. It fails the replay if the program has missed such a file, and has not
// replaced it since.
void check_probed_output();
// Requires the loaded records.
void restore_local_outputs();

}  // namespace tidemark
