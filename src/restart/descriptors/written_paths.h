// Collects the results of get_written_paths(). Any thread may call these, also in a signal handler.
#pragma once

#include <optional>
#include <string>

#include "restart/log/call.h"

namespace tidemark {

// `path` is relative to the descriptor `directory`. No symbolic link in it is resolved.
std::string to_absolute_path(int directory, const char* path);

// `path` is relative to the descriptor `directory`, or to the working directory for AT_FDCWD.
void add_written_path(int directory, const char* path);
// Follows each successful call of the application, live or replayed.
void track_written_path(const Call& call);

// For an open file whose name `removed_path` was removed. It looks beside that name, and at the
// written paths.
std::optional<std::string> find_other_name(int descriptor, const std::string& removed_path);

}  // namespace tidemark
