// Collects the result of find_host_dependency(), which only prevents moves, and the table of
// local_outputs.h. Any thread may call these, also in a signal handler.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Whether the calling process is between begin_setup_tracking() and end_setup_tracking().
bool is_in_setup();
// Follows each successful call of the application, live or replayed.
void track_host_dependency(const Call& call);
// Precedes each call of the program, because a removed file no longer shows its age.
void track_upcoming_removal(const Call& call);
// A checkpoint has a mapping of the file at `path`.
void track_saved_mapping(const char* path);
// No log shows what a subprocess changes.
void add_subprocess_dependency();
// Follows record_first_host().
void add_initial_dependency();

}  // namespace tidemark
