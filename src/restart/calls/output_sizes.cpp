#include "restart/calls/output_sizes.h"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "restart/calls/attachment.h"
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

struct OutputSizes {
  // By absolute path, as the program has spelled it.
  std::map<std::string, OutputFile> files;
  // The keys of `files` for the descriptors that are open for writing.
  std::map<int, std::string> open_paths;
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

void apply_path_call(const Call& call) {
  const ChangedPaths change = find_changed_paths(call);
  auto file = output_sizes->files.extract(change.source);
  if (change.target.empty()) return;
  store_file(change.target, file ? file.mapped().location : FileLocation{}, change.is_rename());
}

// A finished call that has succeeded.
void apply_descriptor_call(const Call& call, const CallRecord& record) {
  auto& open_paths = output_sizes->open_paths;
  const auto new_descriptor = static_cast<int>(record.result);
  FileLocation* const file = find_open_file(call.get_descriptor());
  if (call.effect == Effect::open) {
    open_paths.erase(new_descriptor);
    if (call.number != SYS_openat || !is_writable(call.get_open_flags())) return;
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

// Another program may have moved old outputs away at any time, so only a new directory counts.
bool is_in_recreated_directory(std::string path, int64_t start_time_ns) {
  struct statx status {};
  do {
    path.resize(path.rfind('/'));
  } while (!path.empty() &&
           call_kernel(SYS_statx, AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0);
  return (status.stx_mask & STATX_BTIME) != 0 && to_nanoseconds(status.stx_btime) >= start_time_ns;
}

// Other ranks keep running during a restart, and may rename their own version to the same path.
// That gives another file with contents, whereas a truncation keeps the inode.
bool is_superseded(const std::string& path, const OutputFile& file) {
  if (!file.is_rename_target) return false;
  const FileLocation present = locate_path(path);
  return present.size != 0 && !is_same_file(file.location, present);
}

bool is_damaged(const std::string& path, const OutputFile& file, int64_t start_time_ns) {
  const FileLocation& expected = file.location;
  if (expected.size == 0 || is_on_other_host(expected)) return false;
  struct statx status {};
  const long result = call_kernel(SYS_statx, AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS, &status);
  if (result != 0) return result == -ENOENT && is_in_recreated_directory(path, start_time_ns);
  return std::cmp_less(status.stx_size, expected.size) &&
         to_nanoseconds(status.stx_ctime) >= start_time_ns &&
         (!is_superseded(path, file) || is_in_recreated_directory(path, start_time_ns));
}

}  // namespace

void measure_output_sizes(const std::vector<SavedDescriptor>& descriptors) {
  if (output_sizes == nullptr) output_sizes = new OutputSizes;
  check_output_sizes();
  std::map<std::string, bool> paths = take_changed_paths();
  for (const auto& [descriptor, path] : std::exchange(output_sizes->open_paths, {})) {
    paths.emplace(path, false);
  }
  for (const auto& [path, is_rename_target] : paths) {
    store_file(path, locate_path(path), is_rename_target);
  }
  for (const SavedDescriptor& saved : descriptors) {
    // A restore writes saved contents itself.
    if (!is_writable(saved.flags) || saved.location.inode == 0 || saved.contents) continue;
    store_file(saved.location.path, saved.location);
    output_sizes->open_paths[saved.descriptor] = saved.location.path;
  }
}

void update_output_sizes(const Call& call, const CallRecord& record) {
  const bool is_intent = record.kind == CallRecordKind::intent;
  if (!is_intent && record.result < 0) return;
  if (call.effect == Effect::resize) {
    if (FileLocation* file = find_open_file(call.get_descriptor())) file->size = 0;
  }
  if (call.effect != Effect::open || (call.get_open_flags() & O_TRUNC) != 0) apply_path_call(call);
  // An intent is the last record, and its write could extend a truncated file.
  if (is_intent) return check_output_sizes();
  apply_descriptor_call(call, record);
}

void check_output_sizes() {
  const int64_t start_time_ns = std::exchange(rerun_start_time_ns, 0);
  if (start_time_ns == 0) return;
  for (const auto& [path, file] : output_sizes->files) {
    if (!is_damaged(path, file, start_time_ns)) continue;
    fail_replay(FixedMessage(
        "a wrapper, other code that ran again, or a concurrent writer has truncated or removed {}, "
        "which had {} bytes",
        path, file.location.size));
  }
}

}  // namespace tidemark
