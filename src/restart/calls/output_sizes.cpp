#include "restart/calls/output_sizes.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <set>

#include "restart/calls/attachment.h"
#include "restart/calls/guarded_outputs.h"
#include "restart/calls/log_state.h"
#include "restart/calls/saved_descriptors.h"
#include "restart/calls/written_paths.h"

namespace tidemark {
namespace {

constexpr size_t kMaxFileCount = size_t{1} << 16;

struct OutputFile {
  FileLocation location;
  // The program has renamed the file to its path, and has not opened it for writing since.
  bool is_rename_target = false;
};

// A path that has changed since the command started.
struct ChangedFile {
  // It has no inode if the file is missing.
  FileLocation location;
  bool is_in_new_directory = false;
  // See list_destroyed_outputs().
  bool is_destroyed = false;
};

struct OutputSizes {
  // By absolute path, as the program has spelled it.
  std::map<std::string, OutputFile> files;
  // The keys of `files` for the descriptors that are open for writing.
  std::map<int, std::string> open_paths;
  // The files whose contents the checkpoint has, like FileLocation::path.
  std::set<std::string> saved_paths;
  // From inspect_output_files() to check_output_sizes(): the paths that have changed, and the
  // targets of the log's renames. Both are like FileLocation::path.
  std::map<std::string, ChangedFile> changed_files;
  std::map<const CallRecord*, std::string> rename_targets;
};

// Never destroyed: exit handlers make system calls too.
constinit OutputSizes* output_sizes = nullptr;

bool is_writable(long flags) { return (flags & O_ACCMODE) != O_RDONLY; }

int64_t to_nanoseconds(const statx_timestamp& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// The result has no inode unless `path` names a regular file.
FileLocation locate_path(const std::string& path) {
  const long handle = call_kernel(SYS_open, path.c_str(), O_PATH | O_CLOEXEC);
  if (handle < 0) return {};
  FileLocation location = locate_file(static_cast<int>(handle));
  call_kernel(SYS_close, handle);
  return location;
}

void store_file(const std::string& path, const FileLocation& location,
                bool is_rename_target = false) {
  auto& files = output_sizes->files;
  files.erase(path);
  if (location.inode != 0 && files.size() < kMaxFileCount)
    files[path] = {location, is_rename_target};
}

FileLocation* find_open_file(int descriptor) {
  const auto path = output_sizes->open_paths.find(descriptor);
  if (path == output_sizes->open_paths.end()) return nullptr;
  const auto file = output_sizes->files.find(path->second);
  return file == output_sizes->files.end() ? nullptr : &file->second.location;
}

void apply_path_call(const Call& call, const CallRecord& record) {
  const ChangedPaths change = find_changed_paths(call);
  auto& files = output_sizes->files;
  auto file = files.extract(change.source);
  if (change.target.empty()) return;
  // The source may be a directory. '0' follows '/'.
  if (change.is_rename()) {
    files.erase(files.lower_bound(change.source + '/'), files.lower_bound(change.source + '0'));
  }
  const bool is_renamed = file && record.kind != CallRecordKind::intent;
  FileLocation location = is_renamed ? file.mapped().location : FileLocation{};
  if (is_renamed) location.path = output_sizes->rename_targets[&record];
  store_file(change.target, location, change.is_rename());
}

// A finished call that has succeeded.
void apply_descriptor_call(const Call& call, const CallRecord& record) {
  auto& open_paths = output_sizes->open_paths;
  const auto new_descriptor = static_cast<int>(record.result);
  FileLocation* const file = find_open_file(call.get_descriptor());
  if (call.effect == Effect::open) {
    open_paths.erase(new_descriptor);
    const int flags = call.get_open_flags();
    if (call.number != SYS_openat || !is_writable(flags) || (flags & O_TMPFILE) == O_TMPFILE)
      return;
    const std::string path = to_absolute_path(call.get_directory(), call.get_path());
    store_file(path, decode_attachment<FileLocation>(record));
    open_paths[new_descriptor] = path;
  } else if (call.effect == Effect::duplicate) {
    open_paths[new_descriptor] = open_paths[call.get_descriptor()];
  } else if (call.effect == Effect::close) {
    open_paths.erase(call.get_descriptor());
  } else if (call.effect == Effect::write && file != nullptr && record.offset >= 0 &&
             record.result > 0) {
    file->size = std::max(file->size, record.offset + record.result);
  }
}

// Describes the nearest directory that exists.
struct statx find_directory_status(std::string path) {
  struct statx status {};
  do {
    path.resize(path.rfind('/'));
  } while (!path.empty() &&
           call_kernel(SYS_statx, AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0);
  return status;
}

// Another program may have moved old outputs away at any time, so a missing file counts only if its
// directory is new.
void inspect_path(const std::string& path) {
  const auto is_recent = [](const statx_timestamp& time) {
    return to_nanoseconds(time) >= rerun_start_time_ns;
  };
  // A restore writes saved contents itself.
  if (!path.starts_with('/') || output_sizes->saved_paths.contains(path)) return;
  struct statx status {};
  const long result = call_kernel(SYS_statx, AT_FDCWD, path.c_str(), 0, STATX_CTIME, &status);
  if (result == 0 ? !is_recent(status.stx_ctime) : result != -ENOENT) return;
  const struct statx directory = find_directory_status(path);
  const bool is_new = (directory.stx_mask & STATX_BTIME) != 0 && is_recent(directory.stx_btime);
  if (result == 0 || is_new) {
    output_sizes->changed_files[path] = {locate_path(path), is_new};
  }
}

bool is_damaged(const OutputFile& file) {
  const FileLocation& expected = file.location;
  const auto change = output_sizes->changed_files.find(expected.path);
  if (expected.size == 0 || is_on_other_host(expected) ||
      change == output_sizes->changed_files.end()) {
    return false;
  }
  const auto& [present, is_in_new_directory, is_destroyed] = change->second;
  // Other ranks keep running, and may rename their own version to the same path. That gives another
  // file with contents, whereas a truncation keeps the inode.
  const bool is_superseded =
      file.is_rename_target && present.size != 0 && !is_same_file(expected, present);
  return (present.size < expected.size || is_destroyed) && (!is_superseded || is_in_new_directory);
}

}  // namespace

void measure_output_sizes(const std::vector<SavedDescriptor>& descriptors) {
  if (output_sizes == nullptr) output_sizes = new OutputSizes;
  std::map<std::string, bool> paths = take_changed_paths();
  for (const auto& [descriptor, path] : std::exchange(output_sizes->open_paths, {})) {
    paths.emplace(path, false);
  }
  for (const auto& [path, is_rename_target] : paths) {
    store_file(path, locate_path(path), is_rename_target);
  }
  output_sizes->saved_paths.clear();
  for (const SavedDescriptor& saved : descriptors) {
    if (saved.contents) output_sizes->saved_paths.insert(saved.location.path);
    if (!is_writable(saved.flags) || saved.location.inode == 0 || saved.contents ||
        saved.is_unlinked)
      continue;
    store_file(saved.location.path, saved.location);
    output_sizes->open_paths[saved.descriptor] = saved.location.path;
  }
}

std::set<std::string> list_output_paths(const std::vector<PathChange>& path_changes) {
  std::set<std::string> paths;
  const auto add_file = [&](const FileLocation& location) {
    if (location.inode != 0 && !is_on_other_host(location)) paths.insert(location.path);
  };
  for (const auto& [key, file] : output_sizes->files) add_file(file.location);
  for (CallRecordReader reader = log_state.reader; !reader.is_at_end(); reader.consume_record()) {
    const CallRecord* record = reader.peek_record();
    if (record->kind != CallRecordKind::call || record->effect != Effect::open ||
        record->number != SYS_openat || record->result < 0)
      continue;
    const auto location = decode_attachment<FileLocation>(*record);
    if (location.is_open_for_writing) add_file(location);
  }
  for (const PathChange& change : path_changes) {
    if (paths.contains(change.source)) paths.insert(change.target);
  }
  return paths;
}

void inspect_output_files(const std::vector<PathChange>& path_changes) {
  if (rerun_start_time_ns == 0) return;
  check_substitutes_closed();
  std::set<std::string> paths = list_output_paths(path_changes);
  for (const PathChange& change : path_changes) {
    paths.insert(output_sizes->rename_targets[change.record] = change.target);
  }
  erase_guarded_outputs(paths);
  for (const std::string& path : paths) inspect_path(path);
  for (const std::string& path : list_destroyed_outputs(paths)) {
    if (output_sizes->saved_paths.contains(path)) continue;
    ChangedFile& file = output_sizes->changed_files[path];
    file.location = locate_path(path);
    file.is_destroyed = true;
  }
}

void update_output_sizes(const Call& call, const CallRecord& record) {
  const bool is_intent = record.kind == CallRecordKind::intent;
  if (!is_intent && record.result < 0) return;
  if (call.effect == Effect::resize) {
    if (FileLocation* file = find_open_file(call.get_descriptor())) file->size = 0;
  }
  if (call.effect != Effect::open || (call.get_open_flags() & O_TRUNC) != 0)
    apply_path_call(call, record);
  // An intent is the last record, and its write could extend a truncated file.
  if (is_intent) return check_output_sizes();
  apply_descriptor_call(call, record);
}

void check_output_sizes() {
  if (rerun_start_time_ns == 0) return;
  for (const auto& [path, file] : output_sizes->files) {
    if (!is_damaged(file)) continue;
    fail_replay(FixedMessage(
        "a wrapper, other code that ran again, or a concurrent writer has truncated or removed {}, "
        "which had {} bytes",
        path, file.location.size));
  }
  rerun_start_time_ns = 0;
  output_sizes->changed_files.clear();
  output_sizes->rename_targets.clear();
}

}  // namespace tidemark
