// The files that a rank, its wrappers and its subprocesses have written, and not removed, outside
// shared file systems and its TMPDIR. No other host has them, so check_local_outputs() creates
// those of an earlier host from their copies, and reports the others. Any thread may call these
// functions, also in a signal handler. Each `path` is absolute, and its directories are no symbolic
// links.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "common/path_use_table.h"
#include "restart/files/output_copy.h"

namespace tidemark {

struct LocalOutput {
  // Otherwise the type of its file system is unknown, and --common-directory declares it shared.
  bool is_host_local = true;
  bool is_on_earlier_host = false;
  // It may be null or invalid. For a file on this host, it is current only in a checkpoint.
  std::shared_ptr<OutputCopy> copy;
};

// It takes the place of a path in messages; see add_unknown_outputs().
inline constexpr const char* kUnknownOutputPath = "of a subprocess that was not traced";

// Whether the loss of the file does not matter.
bool is_disposable_path(const std::string& path);
// Returns the reason of the unverified result.
FixedMessage describe_lost_outputs(const char* first_path, size_t lost_count);

// `table` is that of the node, in which its ranks announce the files that they create from copies.
void set_output_table(PathUseTable* table);
// `path` may be a renamed directory, which then stands for the outputs in it. Without
// `output.copy`, it invalidates the earlier copy.
void add_local_output(std::string_view path, LocalOutput output);
// A subprocess may have written any file. `reason` follows "its subprocess".
void add_unknown_outputs(std::string_view reason, bool is_on_earlier_host);
bool has_local_output(std::string_view path);
// Also removes the outputs below `path`.
void remove_local_outputs(std::string_view path);
// The rank removes or renames a file that may be another rank's output, whose copy is then wrong.
void add_removed_file(std::string_view path);
// Returns false, and does nothing, unless `source` is an output with a copy.
bool rename_local_output(const std::string& source, const std::string& target);
// Returns null if `path` is no output, or has no copy.
std::shared_ptr<OutputCopy> find_output_copy(std::string_view path);
std::vector<std::string> list_local_outputs();
// Reads the outputs on this host as far as there is room, and returns their valid copies.
std::vector<std::shared_ptr<OutputCopy>> update_output_copies();
// Follows record_scratch_directory(). The setup only adds outputs.
void remove_absent_local_outputs();
// In a process that is restored on another host than that of its checkpoint.
void mark_outputs_on_earlier_host();

}  // namespace tidemark
