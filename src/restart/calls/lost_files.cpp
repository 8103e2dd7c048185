#include "restart/calls/lost_files.h"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_location.h"
#include "restart/calls/host_dependency.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/local_file_table.h"
#include "restart/calls/path_changes.h"
#include "restart/calls/path_lock.h"
#include "restart/calls/status_calls.h"
#include "restart/calls/unlogged_outputs.h"

namespace tidemark {
namespace {

// With this bit, a lost file's st_ino differs from those of this host's files.
constexpr ino_t kLostInodeBit = ino_t{1} << 51;

// The descriptor that stands for a lost file, or -1. Libraries open a file to test its existence or
// its format.
constinit std::atomic<int> placeholder_descriptor = -1;
// Requires the path lock. Never destroyed: exit handlers make system calls too.
constinit LocalFileEntry* placeholder_entry = nullptr;
// The descriptor whose listing has returned only a part of the lost entries, or -1.
constinit std::atomic<int> listing_descriptor = -1;
// That listing continues at this path. Only the user of `listing_descriptor` accesses it.
constinit std::string* next_listing_path = nullptr;
// An entry may have LocalFile::is_existence_assumed.
constinit std::atomic<bool> has_assumed_existence = false;
// The path of a lost file that a subprocess has needed.
constinit FirstReason lost_subprocess_input;

[[noreturn, gnu::noinline]] void report_lost_file(const std::string& path) {
  fail_replay(FixedMessage("the file {} is on a local file system of a failed host", path));
}

LocalFileEntry get_placeholder_entry() {
  LocalFileEntry entry;
  run_with_path_lock([&] { entry = *placeholder_entry; });
  return entry;
}

bool is_access_call(const Call& call) {
  return call.number == SYS_access || std::string_view(call.name).starts_with("faccessat");
}

bool is_directory_removal(const Call& call) {
  return call.number == SYS_rmdir ||
         (call.number == SYS_unlinkat && (call.arguments[2] & AT_REMOVEDIR) != 0);
}

bool is_link_status_call(const Call& call) {
  return call.number == SYS_lstat ||
         (call.number == SYS_newfstatat && (call.arguments[3] & AT_SYMLINK_NOFOLLOW) != 0) ||
         (call.number == SYS_statx && (call.arguments[2] & AT_SYMLINK_NOFOLLOW) != 0);
}

bool is_read_call(const Call& call) {
  return call.effect == Effect::read || call.number == SYS_pread64 || call.number == SYS_preadv;
}

// Whether this host has its own file at `path`, which is older than the rank's removal of `file`.
bool has_obsolete_copy(const std::string& path, const LocalFile& file) {
  struct stat status {};
  return file.state == LocalFileState::removed && file.is_on_earlier_host() &&
         call_kernel(SYS_lstat, path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
         get_change_time_ns(status) < file.removal_time_ns;
}

// Replaces the entry if this host's file at `path` has the contents of the lost `file`.
bool try_adopt_copy(const std::string& path, LocalFile file) {
  struct stat status {};
  if (call_kernel(SYS_lstat, path.c_str(), &status) != 0) return false;
  // The earlier host may export its disk to this one.
  const bool is_equal = !may_be_host_local(AT_FDCWD, path) ||
                        (status.st_size == file.status.st_size &&
                         (status.st_size == 0 ||
                          (file.contents_hash && hash_file_contents(path) == file.contents_hash)));
  if (!is_equal) return false;
  file.host_id = get_host_id();
  file.status = status;
  file.is_status_outdated = false;
  // A later successor compares the files again.
  store_local_file(path, file, /*is_recorded=*/false);
  return true;
}

// If `is_present`, the call has returned the status of this host's file, which keeps its identity.
void write_status(const Call& call, struct stat status, bool is_present) {
  status.st_ino |= kLostInodeBit;
  write_call_status(call, status, /*keeps_identity=*/is_present);
}

// Creates those of `path` and its ancestors that the rank has had as directories on an earlier
// host. Returns whether it has created one. If `is_needed`, the replay fails unless that succeeds.
bool create_lost_directories(const std::string& path, bool is_needed = true) {
  bool has_created = false;
  for (size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const std::string directory = path.substr(0, end);
    if (call_kernel(SYS_access, directory.c_str(), F_OK) != -ENOENT) continue;
    const std::optional<LocalFile> file = find_local_file(directory);
    const bool is_lost = file && file->is_lost() && S_ISDIR(file->status.st_mode);
    if (!is_lost && list_local_files(directory, &LocalFile::is_lost, 1).empty()) break;
    const mode_t mode = is_lost ? file->status.st_mode & ALLPERMS : 0700;
    const long result = is_lost && file->has_unknown_entries
                            ? -ENOENT
                            : call_kernel(SYS_mkdir, directory.c_str(), mode);
    if (result != 0 && result != -EEXIST) {
      if (is_needed) report_lost_file(directory);
      break;
    }
    has_created = true;
  }
  return has_created;
}

// Precedes a result that requires the existence of the lost `file`.
void assume_existence(const std::string& path, LocalFile file) {
  if (!file.has_exact_status()) report_lost_file(path);
  file.is_existence_assumed = true;
  store_local_file(path, file, /*is_recorded=*/false);
  has_assumed_existence = true;
}

long open_placeholder(const LocalFileEntry& entry, int flags) {
  check_placeholder_closed();
  assume_existence(entry.first, entry.second);
  const long descriptor = call_kernel(SYS_open, "/dev/null", O_PATH | (flags & O_CLOEXEC));
  bool is_first = false;
  run_with_path_lock([&] {
    delete std::exchange(placeholder_entry, new LocalFileEntry(entry));
    is_first = placeholder_descriptor.exchange(static_cast<int>(descriptor)) < 0;
  });
  if (!is_first || !is_application_descriptor(descriptor)) report_lost_file(entry.first);
  return descriptor;
}

[[gnu::noinline]] long execute_placeholder_call(const Call& call) {
  const auto [path, file] = get_placeholder_entry();
  if (is_status_call(call)) return write_status(call, file.status, /*is_present=*/false), 0;
  if (call.number == SYS_fcntl && (call.arguments[1] == F_GETFD || call.arguments[1] == F_SETFD)) {
    return call.execute_call();
  }
  const size_t size = call.get_buffer_size();
  if (call.number != SYS_pread64 || call.arguments[3] != 0 || !file.signature ||
      size > file.signature->size()) {
    report_lost_file(path);
  }
  std::memcpy(call.get_segments().front().iov_base, file.signature->data(), size);
  return static_cast<long>(size);
}

long open_lost_file(Call call, LocalFileEntry entry) {
  auto& [path, file] = entry;
  const int flags = call.get_open_flags();
  if ((flags & O_DIRECTORY) != 0) return -ENOTDIR;
  const bool is_empty =
      (flags & O_TRUNC) != 0 || (file.has_exact_status() && file.status.st_size == 0);
  if ((flags & O_CREAT) == 0) {
    if (!is_empty && ((flags & O_ACCMODE) == O_RDONLY || !find_path_status(call))) {
      return open_placeholder(entry, flags);
    }
    call.arguments[2] |= O_CREAT;
    call.arguments[3] = file.status.st_mode & ALLPERMS;
  }
  create_lost_directories(path);
  const long result = call.execute_call();
  if (result >= 0 && (flags & O_ACCMODE) != O_RDONLY && !file.has_own_substitute()) {
    file.rewriting_host_id = get_host_id();
    file.rewritten_size = 0;
    store_local_file(path, file, /*is_recorded=*/false);
  }
  try_adopt_copy(path, file);
  return result;
}

// Fails the replay if `path` leads through a lost symbolic link, unless this host has an equal one.
// The rank may examine such a link if it then replaces that.
void check_lost_links(const Call& call, const std::string& path) {
  for (size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const std::string prefix = path.substr(0, end);
    const std::optional<LocalFile> file = find_local_file(prefix);
    if (!file || !file->is_lost() || !S_ISLNK(file->status.st_mode) ||
        hash_link_target(prefix) == file->contents_hash) {
      continue;
    }
    if (end != std::string::npos || call.effect == Effect::open) report_lost_file(prefix);
    if (call.effect != Effect::remove_path) assume_existence(prefix, *file);
  }
}

[[gnu::noinline]] long execute_path_call(const Call& call) {
  const std::string path = resolve_call_path(call);
  check_lost_links(call, path);
  std::optional<LocalFile> file = find_local_file(path);
  const bool is_query = is_status_call(call) || is_access_call(call);
  const bool is_open = call.effect == Effect::open;
  if (file && (is_query || is_open) && has_obsolete_copy(path, *file)) {
    if ((call.get_open_flags() & O_CREAT) == 0) return -ENOENT;
    if ((call.get_open_flags() & O_EXCL) != 0) report_lost_file(path);
    // The program expects an empty file.
    file->state = LocalFileState::changed;
    file->status = find_path_status(call).value_or(file->status);
    file->status.st_size = 0;
    store_local_file(path, *file, /*is_recorded=*/false);
  }
  const bool is_lost_link = file && file->is_lost() && S_ISLNK(file->status.st_mode);
  if (is_lost_link && file->is_listed && is_link_status_call(call) && !find_path_status(call)) {
    return write_status(call, file->status, /*is_present=*/false), 0;
  }
  if (file && (!file->is_lost() || !S_ISREG(file->status.st_mode) ||
               ((is_query || is_open) && try_adopt_copy(path, *file)))) {
    file.reset();
  }
  if (call.effect == Effect::create_path || (call.get_open_flags() & O_EXCL) != 0) {
    if (file && !file->has_exact_status()) report_lost_file(path);
    if (file) return -EEXIST;
    create_lost_directories(path);
  } else if (is_directory_removal(call)) {
    for (const auto& [entry_path, entry] : list_local_files(path, &LocalFile::is_lost, 1)) {
      // stat() does not find a lost link, so the rank may have skipped its removal.
      if (!entry.has_exact_status() ||
          (S_ISLNK(entry.status.st_mode) && entry.is_existence_assumed)) {
        report_lost_file(entry_path);
      }
      return -ENOTEMPTY;
    }
  }
  if (file && is_open) return open_lost_file(call, {path, *file});
  long result = call.execute_call();
  if (file && is_query && (result == 0 || result == -ENOENT)) {
    assume_existence(path, *file);
    if (is_status_call(call)) return write_status(call, file->status, result == 0), 0;
    const long denied_modes = call.arguments[call.path_index + 1] & ~(file->status.st_mode >> 6);
    return (denied_modes & (R_OK | W_OK | X_OK)) != 0 ? -EACCES : 0;
  }
  if (result != -ENOENT) return result;
  if (file && (call.number == SYS_readlink || call.number == SYS_readlinkat)) return -EINVAL;
  const std::string target = resolve_rename_target(call);
  const std::string target_directory = target.substr(0, target.rfind('/'));
  const bool has_created = !target_directory.empty() && create_lost_directories(target_directory);
  if (create_lost_directories(path) || has_created) result = call.execute_call();
  // The removal or rename of a lost file changes only the table.
  const bool is_removal = (file || is_lost_link) && result == -ENOENT &&
                          call.effect == Effect::remove_path &&
                          call_kernel(SYS_access, (target_directory + '/').c_str(), F_OK) == 0;
  return is_removal ? 0 : result;
}

// For getdents64() at offset 0. The offset stays 0 until the listing has returned all lost entries.
[[gnu::noinline]] long list_directory(Call call) {
  const std::string directory = read_descriptor_path(call.get_descriptor());
  std::string first_path;
  if (has_partial_listing(call.get_descriptor())) {
    first_path = *next_listing_path;
    clear_partial_listing();
  }
  long size = 0;
  for (auto& [path, file] : list_local_files(directory, &LocalFile::is_on_earlier_host)) {
    if (path < first_path) continue;
    const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
    const size_t parent_size = path.size() - name.size() - 1;
    // The kernel then lists the subdirectory, which has no entry if a subprocess has created it.
    if (file.is_lost()) {
      create_lost_directories(path.substr(0, path.find('/', directory.size() + 1)),
                              /*is_needed=*/false);
    }
    if (parent_size > directory.size()) continue;
    if (has_obsolete_copy(path, file)) report_lost_file(path);
    struct stat status {};
    if (!file.is_lost() || call_kernel(SYS_lstat, path.c_str(), &status) != -ENOENT) continue;
    const auto entry_size =
        static_cast<uint16_t>((offsetof(dirent64, d_name) + name.size() + 8) & ~7);
    if (file.is_status_outdated) report_lost_file(path);
    // The kernel needs room for one entry.
    if (std::cmp_less(call.arguments[2], entry_size + sizeof(dirent64))) {
      if (size == 0 || listing_descriptor.exchange(call.get_descriptor()) >= 0)
        report_lost_file(path);
      delete std::exchange(next_listing_path, new std::string(path));
      return size;
    }
    if (S_ISLNK(file.status.st_mode) && !std::exchange(file.is_listed, true)) {
      store_local_file(path, file, /*is_recorded=*/false);
    }
    dirent64 entry{.d_ino = file.status.st_ino | kLostInodeBit,
                   .d_reclen = entry_size,
                   .d_type = static_cast<uint8_t>(IFTODT(file.status.st_mode))};
    name.copy(entry.d_name, sizeof entry.d_name - 1);
    std::memcpy(reinterpret_cast<void*>(call.arguments[1]), &entry, entry_size);
    call.arguments[1] += entry_size;
    call.arguments[2] -= entry_size;
    size += entry_size;
  }
  const long result = call.execute_call();
  return result < 0 ? result : size + result;
}

// After an append, the descriptor's offset is the end of the file too.
bool is_seek_from_end(const Call& call) {
  if (call.number != SYS_lseek) return false;
  if (call.arguments[2] != SEEK_CUR) return call.arguments[2] == SEEK_END;
  const int descriptor = call.get_descriptor();
  if ((call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) == 0) return false;
  const int64_t offset = call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR);
  return offset > 0 && offset == get_descriptor_status(descriptor).status.st_size;
}

// For fstat(), and if is_seek_from_end(). A substitute reports the size of the lost file.
[[gnu::noinline]] long execute_size_query(const Call& call) {
  const int descriptor = call.get_descriptor();
  const std::optional<LocalFile> file = find_local_file(read_descriptor_path(descriptor));
  if (!file || !file->is_lost() || !S_ISREG(file->status.st_mode) || file->status.st_size < 0) {
    return call.execute_call();
  }
  if (call.number == SYS_lseek) {
    return call_kernel(SYS_lseek, descriptor, file->status.st_size + call.arguments[1], SEEK_SET);
  }
  const long result = call.execute_call();
  if (result == 0) write_status(call, file->status, /*is_present=*/true);
  return result;
}

[[gnu::noinline]] void check_read(const Call& call, int descriptor) {
  const std::string path = read_descriptor_path(descriptor);
  const std::optional<LocalFile> file = find_local_file(path);
  if (!file || !file->is_lost() || !S_ISREG(file->status.st_mode) || try_adopt_copy(path, *file))
    return;
  if (is_read_call(call) && file->rewriting_host_id == get_host_id()) {
    const int64_t offset = call.effect == Effect::read
                               ? call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR)
                               : call.arguments[3];
    if (std::cmp_less_equal(call.get_buffer_size(), file->rewritten_size - offset)) return;
  }
  report_lost_file(path);
}

// Returns the descriptor whose contents the call reads, or -1.
int get_source_descriptor(const Call& call) {
  if (call.number == SYS_mmap) return static_cast<int>(call.arguments[4]);
  if (call.number == SYS_sendfile) return static_cast<int>(call.arguments[1]);
  const bool is_transfer =
      call.number == SYS_copy_file_range || call.number == SYS_splice || call.number == SYS_preadv2;
  return is_read_call(call) || is_transfer ? call.get_descriptor() : -1;
}

}  // namespace

void check_lost_file_access(const Call& call) {
  if (!has_files_on_earlier_host() || !can_access_local_files()) return;
  if ((call.effect == Effect::close || call.number == SYS_lseek) &&
      has_partial_listing(call.get_descriptor())) {
    clear_partial_listing();
  }
  const int source = get_source_descriptor(call);
  if (call.effect == Effect::close && call.get_descriptor() == placeholder_descriptor) {
    placeholder_descriptor = -1;
  } else if (call.treatment == Treatment::output || call.effect == Effect::lock ||
             (source >= 0 && source == placeholder_descriptor && call.number != SYS_pread64)) {
    check_placeholder_closed();
  }
  if (source >= 0) check_read(call, source);
}

long execute_with_lost_files(const Call& call) {
  if (!has_files_on_earlier_host() || !can_access_local_files()) return call.execute_call();
  if (*call.get_path() != '\0') return execute_path_call(call);
  const int descriptor = call.get_descriptor();
  if (descriptor < 0) return call.execute_call();
  if (descriptor == placeholder_descriptor) return execute_placeholder_call(call);
  if (is_status_call(call) || is_seek_from_end(call)) return execute_size_query(call);
  if (call.number == SYS_getdents64 && call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR) == 0) {
    return list_directory(call);
  }
  return call.execute_call();
}

void prepare_lost_files_for_subprocess() {
  if (!has_files_on_earlier_host() || !can_access_local_files()) return;
  check_placeholder_closed();
  for (auto& [path, file] : list_local_files("/", &LocalFile::is_lost)) {
    const std::string directory = get_enclosing_directory(path, file);
    create_lost_directories(directory, /*is_needed=*/false);
    const bool has_directory = call_kernel(SYS_access, directory.c_str(), F_OK) == 0;
    if (std::exchange(file.had_directory, has_directory) != has_directory) {
      store_local_file(path, file, /*is_recorded=*/false);
    }
  }
}

void note_lost_subprocess_input(const std::string& path, const LocalFile& file) {
  if (!try_adopt_copy(path, file)) lost_subprocess_input.set_reason(FixedMessage("{}", path));
}

void check_subprocess_inputs() {
  if (lost_subprocess_input.is_set()) report_lost_file(lost_subprocess_input.get_text());
}

void check_lost_files_before_commit() {
  check_placeholder_closed();
  check_subprocess_inputs();
  if (!has_assumed_existence.exchange(false)) return;
  for (auto& [path, file] : list_local_files("/", &LocalFile::is_existence_assumed)) {
    if (file.is_lost() && !file.has_own_substitute() && !log_state.is_detached) {
      report_lost_file(path);
    }
    file.is_existence_assumed = false;
    store_local_file(path, file, /*is_recorded=*/false);
  }
}

bool has_partial_listing(int descriptor) {
  return descriptor >= 0 && descriptor == listing_descriptor;
}

void clear_partial_listing() { listing_descriptor = -1; }

bool is_placeholder_open() { return placeholder_descriptor >= 0; }

void check_placeholder_closed() {
  if (is_placeholder_open()) report_lost_file(get_placeholder_entry().first);
}

}  // namespace tidemark
