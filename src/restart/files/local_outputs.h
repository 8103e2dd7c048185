// The files that a rank, its wrappers and its subprocesses have written, and not removed, outside
// shared file systems and its TMPDIR.
// No other host has a copy, so check_local_outputs() reports those that an earlier host has kept.
// Any thread may call these functions, also in a signal handler. Each `path` is absolute, and its
// directories are no symbolic links.
#pragma once

#include <string_view>

namespace tidemark {

struct LocalOutput {
  // Otherwise the type of its file system is unknown, and --common-directory declares it shared.
  bool is_host_local = true;
  bool is_on_earlier_host = false;
};

// `path` may be a renamed directory, which then stands for the outputs in it.
void add_local_output(std::string_view path, LocalOutput output);
// A subprocess may have written any file. `reason` follows "its subprocess".
void add_unknown_outputs(std::string_view reason, bool is_on_earlier_host);
// Also removes the outputs below `path`.
void remove_local_outputs(std::string_view path);
// Follows record_scratch_directory(). The setup only adds outputs.
void remove_absent_local_outputs();
// In a process that is restored on another host than that of its checkpoint.
void mark_outputs_on_earlier_host();

}  // namespace tidemark
