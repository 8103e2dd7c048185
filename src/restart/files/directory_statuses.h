// The statuses of directories that other threads than the initial one have examined. A replay must
// not see the times of later outputs, so the log gets those results before each output, and a
// replay's threads read them. See also directory_listings.h.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Follows a status call for the directory `path` that is not recorded. A replay replaces its
// result. Returns false if the result cannot be saved for the log. Thread-safe.
bool track_directory_status(const Call& call, const char* path);
// Precedes a live output.
void log_directory_statuses();
// Precedes a new log.
void clear_directory_statuses();
// Call in a restored process.
void load_directory_statuses();

}  // namespace tidemark
