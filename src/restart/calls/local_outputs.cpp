#include "restart/calls/local_outputs.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_location.h"
#include "restart/calls/host_dependency.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/local_file_table.h"
#include "restart/calls/lost_files.h"
#include "restart/calls/path_changes.h"
#include "restart/calls/unlogged_outputs.h"

namespace tidemark {
namespace {

// For each descriptor: compute_file_key() of the file to which it has written, or 0. Further writes
// need no new entry.
constinit std::array<std::atomic<uint64_t>, kFirstLibraryDescriptor> written_file_keys{};

uint64_t compute_file_key(const struct stat& status) { return status.st_dev << 40 ^ status.st_ino; }

// The call has changed this host's substitute of the lost `file`, which now has `size` bytes.
// Returns whether the substitute now has the contents that the lost file would have.
bool track_rewrite(const Call& call, long result, int64_t size, LocalFile& file) {
  if (std::exchange(file.rewriting_host_id, get_host_id()) != get_host_id())
    file.rewritten_size = 0;
  file.contents_hash.reset();
  file.signature.reset();
  file.has_unlogged_change = false;
  int64_t& expected_size = file.status.st_size;
  if (call.number == SYS_ftruncate) {
    expected_size = size;
    file.rewritten_size = std::min(file.rewritten_size, size);
  } else if (call.effect != Effect::write) {
    expected_size = -1;
  } else if ((call_kernel(SYS_fcntl, call.get_descriptor(), F_GETFL) & O_APPEND) != 0) {
    if (expected_size >= 0) expected_size += result;
  } else {
    const int64_t end = call.has_offset()
                            ? call.arguments[3] + result
                            : call_kernel(SYS_lseek, call.get_descriptor(), 0, SEEK_CUR);
    if (end - result <= file.rewritten_size)
      file.rewritten_size = std::max(file.rewritten_size, end);
    if (expected_size >= 0) expected_size = std::max(expected_size, end);
  }
  return file.rewritten_size == expected_size && size == expected_size;
}

// For a write, a change of the size, or an open() that may have created or truncated the file.
[[gnu::noinline]] void track_write(const Call& call, long result, bool is_recorded) {
  const bool is_open = call.effect == Effect::open;
  const int descriptor = is_open ? static_cast<int>(result) : call.get_descriptor();
  if (!is_application_descriptor(descriptor)) return;
  struct stat status = get_descriptor_status(descriptor).status;
  if (!S_ISREG(status.st_mode) || status.st_nlink == 0 ||
      (is_open ? status.st_size != 0 || is_unchanged_since_start(status)
               : written_file_keys[descriptor] == compute_file_key(status))) {
    return;
  }
  if (is_on_host_local_file_system(descriptor)) {
    if (!can_access_local_files()) return;
    const std::string path = read_descriptor_path(descriptor);
    std::optional<LocalFile> file = find_local_file(path);
    if (file && file->is_lost() && (call.get_open_flags() & O_TRUNC) == 0) {
      if (is_open) return;
      if (!track_rewrite(call, result, status.st_size, *file)) {
        return store_local_file(path, *file, is_recorded);
      }
    }
    status.st_size = -1;
    store_local_file(
        path, {.host_id = get_host_id(), .status = status, .is_mapped = file && file->is_mapped},
        is_recorded);
  }
  written_file_keys[descriptor] = compute_file_key(status);
}

[[gnu::noinline]] void track_close(int descriptor, bool is_recorded) {
  if (!is_application_descriptor(descriptor) || written_file_keys[descriptor] == 0 ||
      !can_access_local_files()) {
    return;
  }
  written_file_keys[descriptor] = 0;
  const std::string path = read_descriptor_path(descriptor);
  std::optional<LocalFile> file = find_local_file(path);
  if (!file || file->is_on_earlier_host()) return;
  file->status = get_descriptor_status(descriptor).status;
  file->needs_hash = !is_recorded;
  auto& signature = file->signature.emplace();
  if (call_kernel(SYS_pread64, descriptor, signature.data(), signature.size(), 0) !=
      std::ssize(signature)) {
    file->signature.reset();
  }
  store_local_file(path, *file, is_recorded);
}

// move_local_files() needs an entry, because a restore cannot examine the failed host's disk.
[[gnu::noinline]] void prepare_removal(const Call& call, bool is_recorded) {
  if (!can_access_local_files()) return;
  const std::string path = resolve_call_path(call);
  std::optional<LocalFile> file = find_local_file(path);
  if (!file || file->state != LocalFileState::changed) {
    const std::optional<struct stat> status = find_path_status(call);
    if (!status || S_ISLNK(status->st_mode) ||
        !may_be_host_local(call.get_directory(), call.get_path())) {
      return;
    }
    file = {.host_id = get_host_id(),
            .state = LocalFileState::unchanged,
            .status = *status,
            .has_unknown_entries = S_ISDIR(status->st_mode),
            .is_mapped = file && file->is_mapped};
  }
  file->removal_time_ns = read_file_clock_ns();
  store_local_file(path, *file, is_recorded);
}

// For an output that has a path.
[[gnu::noinline]] void track_path_change(const Call& call, bool is_recorded) {
  if (!can_access_local_files()) return;
  const std::string path = resolve_call_path(call);
  if (call.effect == Effect::remove_path)
    return move_local_files(path, resolve_rename_target(call));
  const std::optional<struct stat> status = find_path_status(call);
  if (!status || (S_ISLNK(status->st_mode) && call.effect != Effect::create_path)) return;
  std::optional<LocalFile> file = find_local_file(path);
  const bool is_truncation = call.number == SYS_truncate;
  if (is_truncation && status->st_size != 0 && file && file->is_lost()) {
    file = {.host_id = file->host_id, .status = *status};
  } else if (is_truncation || call.effect == Effect::create_path) {
    // The target of a symbolic link may be on another file system.
    const bool is_local = S_ISLNK(status->st_mode)
                              ? may_be_host_local(AT_FDCWD, path.substr(0, path.rfind('/') + 1))
                              : may_be_host_local(call.get_directory(), call.get_path());
    if (!is_local) return;
    file = {.host_id = get_host_id(), .status = *status};
    if (S_ISLNK(status->st_mode)) file->contents_hash = hash_link_target(path);
  } else if (file && file->state == LocalFileState::changed && file->has_exact_status() &&
             !file->is_on_earlier_host() && !file->is_mapped) {
    file->status = *status;
  } else {
    return;
  }
  store_local_file(path, *file, is_recorded);
}

}  // namespace

void prepare_local_call(const Call& call, bool is_recorded) {
  check_lost_file_access(call);
  if (call.effect == Effect::close) {
    track_close(call.get_descriptor(), is_recorded);
  } else if (call.number == SYS_dup2 || call.number == SYS_dup3) {
    track_close(static_cast<int>(call.arguments[1]), is_recorded);
  } else if (call.effect == Effect::remove_path) {
    prepare_removal(call, is_recorded);
  } else if (call.number == SYS_mmap && (call.arguments[2] & PROT_WRITE) != 0 &&
             (call.arguments[3] & MAP_SHARED) != 0) {
    track_writable_mapping(static_cast<int>(call.arguments[4]));
  }
}

void track_local_call(const Call& call, long result, bool is_recorded) {
  if (result < 0 || call.treatment != Treatment::output) return;
  if (call.effect == Effect::write || call.effect == Effect::resize ||
      call.effect == Effect::open) {
    track_write(call, result, is_recorded);
  } else if (*call.get_path() != '\0') {
    track_path_change(call, is_recorded);
  }
}

void restore_local_outputs() {
  for (std::atomic<uint64_t>& key : written_file_keys) key = 0;
  clear_partial_listing();
  restore_local_file_table();
}

}  // namespace tidemark
