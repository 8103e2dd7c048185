// Collects the paths of the files that a rank has opened or named, so that a snapshot can describe
// them; see snapshot/file_states.h. Any thread may call these functions, also in a signal handler.
#pragma once

#include <string>

#include "common/undo_record.h"
#include "restart/log/call.h"

namespace tidemark {

// Whether the file at `path` needs neither undo records nor a description.
bool is_exempt_path(const std::string& path);

// `path` is relative to the descriptor `directory`. If it is empty, that descriptor is the file's.
void add_used_path(int directory, const char* path, FileUse use);
// Adds the files that the program has open.
void add_open_files();
// Follows a successful call, live or replayed. It adds the program's name of a file, for its
// symbolic links, and the file's own, because the program may redirect or remove those.
void track_used_paths(const Call& call, long result);

}  // namespace tidemark
