// Inputs from outside the process that the log does not have: mapped files, the calls of other
// threads, and unknown calls. Each is an unreproducible event. After the last commit a replay reads
// them again, although an output of the failed process may have changed them since, directly or
// through another program. So the log gets each file's status before that output.
#pragma once

#include "common/fields.h"
#include "restart/files/logged_contents.h"
#include "restart/log/call.h"
#include "restart/log/log_state.h"

namespace tidemark {

// Zero for an absent file.
struct FileStatus {
  uint64_t inode = 0;
  int64_t size = 0;
  int64_t change_seconds = 0;
  int64_t change_nanoseconds = 0;

  int64_t get_change_time_ns() const { return change_seconds * 1'000'000'000 + change_nanoseconds; }
  bool operator==(const FileStatus&) const = default;
  TIDEMARK_FIELDS(inode, size, change_seconds, change_nanoseconds)
};

// A mapped file that `record` removes or changes. The log has its `contents` at that `status`.
struct RemovedInput {
  const CallRecord* record = nullptr;
  std::string path;
  FileStatus status;
  ContentsRecords contents;
};

// The inode of the regular file that `output` writes, resizes or renames. Otherwise zero.
uint64_t find_changed_inode(const Call& output);
// Whether this process may have a mapping of the file at the absolute `path`.
bool may_be_mapped(std::string_view path);
FileStatus read_file_status(const char* path);
// Whether every later change of the file will change `status`.
bool has_old_timestamp(const FileStatus& status);

// How the program reads a file. A replay has fewer substitutes for each later one.
enum class InputAccess {
  // The checkpoint has the contents.
  saved_mapping,
  // On the initial thread, where a replay can map a logged copy.
  new_mapping,
  path,
  // See directory_listings.h.
  listing,
};

// Any thread may call these two. `path` is absolute, or null if the input is no file.
void track_unlogged_input(const FixedMessage& reason, const char* path = nullptr,
                          InputAccess access = InputAccess::path);
// For an input call that is not recorded.
void handle_unrecorded_input(const Call& call);
// Follows such a call if it has returned 0.
void finish_unrecorded_input(const Call& call);

// Precedes each output of the initial thread. It ends the protection unless a file's status would
// show every change of the inputs. A replay fails if a status differs. If `follows_checkpoint`, no
// replay reads an input before this output.
void check_unlogged_inputs(const Call& output, bool follows_checkpoint = false);
// Records an event if an input has changed since the checkpoint, or if `output` will change it.
void check_changed_inputs(const Call& output);

bool has_input_files();
// Whether `path` is an input only through mappings.
bool is_mapped_input(std::string_view path);
// Precedes the removal of such a file, live or replayed.
void record_input_removal(std::string_view path, const FileStatus& status);

// The checkpoint's contents stand in for the saved mappings of `path`, which is on another host.
void record_copied_mapping(std::string_view path);

// Call in a restored process, with the removals among the loaded records.
void set_removed_inputs(std::vector<RemovedInput> inputs);
// The contents of `path` at its next removal, unless it still has them. Otherwise null.
const ContentsRecords* find_removed_contents(std::string_view path);

// Both require suspended threads. The first precedes a new log.
void clear_logged_statuses();
void clear_unlogged_inputs();

}  // namespace tidemark
