// What the calls that rename, link or remove a path do to the open files.
#pragma once

#include <string>
#include <vector>

#include "common/bytes.h"
#include "restart/descriptors/file_location.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/call.h"

namespace tidemark {

// The absolute path of a directory, without symbolic links. `path` is relative to `directory`.
std::string resolve_directory(int directory, const char* path);
// Likewise for Call::get_path(), which need not exist. Its last component is not followed.
std::string resolve_call_path(const Call& call);
// Likewise for the target of a rename. It is empty for another call.
std::string resolve_rename_target(const Call& call);

// A descriptor whose rebuilt file the call's path leads to, as /proc/self/fd/N does, or -1.
int find_rebuilt_descriptor(const Call& call);

// Follows a successful open(), live or replayed.
void record_opened_file(const Call& call, const CallRecord& record);
// Precedes a live output. Returns the attachment of its records, which is empty unless it is such
// a call. It logs the contents of an open or mapped file that loses its last name.
Bytes describe_path_call(const Call& call);
// For an intent with Effect::remove_path, whose path exists. Returns whether that is a later file,
// so that the call must not execute again. The replay fails if that is uncertain.
bool is_source_superseded(const Call& call, const CallRecord& intent);
// Precedes the record of a commit, also in replay. Ends the recording if an open file has lost its
// path, and the log does not have its contents.
void finish_interval_paths();

// The renames and links among the loaded records.
std::vector<PathChange> list_path_changes();
// Returns nothing unless the call is a rename() that exchanges nothing.
std::optional<PathChange> find_logged_rename(const Call& call, const CallRecord& record);
std::vector<RemovedInput> list_removed_inputs();
// Follows the replay of a successful output. Rebuilds the files that it has unlinked, and opens
// those to which it has given a first name. For an intent, it returns the attachment of the result.
Bytes repeat_path_call(const CallRecord& record);

}  // namespace tidemark
