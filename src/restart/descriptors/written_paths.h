// Collects the results of get_written_paths(). Any thread may call these, also in a signal handler.
#pragma once

#include <map>
#include <string>

#include "restart/log/call.h"

namespace tidemark {

// `path` is relative to the descriptor `directory`, or to the working directory for AT_FDCWD.
void add_written_path(int directory, const char* path);
// Follows each successful call of the application, live or replayed.
void track_written_path(const Call& call);
// Returns the results of find_changed_paths() for the tracked calls since its last call.
// A value is true if the last change was a rename to that path.
std::map<std::string, bool> take_changed_paths();

// The next two functions allocate, so they need a LibraryScope.
std::string to_absolute_path(int directory, const char* path);

// Absolute paths, each of which may be empty.
struct ChangedPaths {
  // The call removes or truncates it.
  std::string source;
  // The call opens it for writing, or gives this name to a file.
  std::string target;

  bool is_rename() const { return !source.empty() && !target.empty(); }
};
ChangedPaths find_changed_paths(const Call& call);

}  // namespace tidemark
