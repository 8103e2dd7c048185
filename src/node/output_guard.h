#pragma once

#include "channel/replay_messages.h"
#include "common/subprocess.h"
#include "node/output_filters.h"

namespace tidemark {

// Makes `process` run its command under the guard of output_guard/guard_table.h. Returns the
// table's file, which must stay open until the restore. Throws std::system_error.
FileDescriptor add_output_guard(SubprocessOptions& process, const ReplaySettings& replay);
// Returns whether the wrapper has created or truncated the file at the canonical `path` under the
// guard. `table_descriptor` is that of add_output_guard(), or -1.
bool is_recreated_by_wrapper(int table_descriptor, const std::string& path);

enum class ShadowPhase : uint8_t { restore, restore_with_filter_input, running, exited };

// Renames each shadow file (see output_guard/interposers.cpp) to its original, or removes it if the
// original has the job's data. One that a filter may still fill stays until a later call.
// With `follows_epilogue`, an earlier wrapper may have appended to it after its program was killed.
void resolve_shadow_files(int table_descriptor, ShadowPhase phase, bool follows_epilogue = false);

// Lets the guard recognize the later commands of the filters' pipelines.
void mark_filter_pipes(int table_descriptor, const OutputFilters& filters);

// Returns the files that the wrapper has read although the contents that it wrote were discarded.
std::vector<std::string> list_stale_reads(int table_descriptor);

}  // namespace tidemark
