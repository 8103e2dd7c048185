#include "restart/descriptors/file_location.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <algorithm>
#include <deque>
#include <set>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_identities.h"
#include "restart/descriptors/long_paths.h"
#include "restart/descriptors/recreated_files.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/paths/mount_table.h"
#include "restart/process/translated_calls.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Their inode numbers differ between processes or hosts.
constexpr long kGeneratedFileSystems[] = {PROC_SUPER_MAGIC, SYSFS_MAGIC, CGROUP_SUPER_MAGIC,
                                          CGROUP2_SUPER_MAGIC, DEBUGFS_MAGIC};

constexpr size_t kMaxDeviceCount = 256;
// Linux's device numbers have only 12 bits for the major number.
constexpr unsigned kUnusedMajorBit = 1 << 12;

struct DeviceTranslation {
  uint64_t kernel_number = 0;
  uint64_t program_number = 0;
};

constinit std::array<DeviceTranslation, kMaxDeviceCount> device_translations;
constinit std::atomic<size_t> device_count = 0;
constinit uint64_t cached_host_id = 0;
// Never destroyed: exit handlers make system calls too.
constinit std::vector<PathChange>* path_changes = nullptr;

constinit int64_t start_time_ns = 0;

int64_t read_clock_ns(clockid_t clock) {
  timespec time{};
  call_kernel(SYS_clock_gettime, clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// File systems use the coarse clock. After this wait, every later change has a later timestamp than
// every earlier one, such as a wrapper's copy of an input.
[[gnu::constructor]] void read_start_time() {
  constexpr int kMaxWaitCount = 100;
  constexpr timespec kWaitInterval{0, 500'000};
  start_time_ns = read_clock_ns(CLOCK_REALTIME);
  for (int count = 0; count < kMaxWaitCount && read_clock_ns(CLOCK_REALTIME_COARSE) < start_time_ns;
       ++count) {
    call_kernel(SYS_nanosleep, &kWaitInterval, nullptr);
  }
}

// What the remaining records do to the file or directory at one path.
struct LaterPaths {
  // The latest one is first.
  std::vector<std::string> paths;
  bool is_removed_directory = false;
};

LaterPaths follow_path_changes(const std::string& path) {
  std::vector<std::string> paths{path};
  bool is_removed = false;
  const CallRecord* const next_record = log_state.reader.peek_record();
  for (const auto& [record, source, target] : *path_changes) {
    if (next_record == nullptr || record < next_record) continue;
    // The last intent may not have executed.
    const bool is_finished = record->kind == CallRecordKind::call;
    if (target.empty()) {
      is_removed |= std::ranges::count(paths, source) != 0 &&
                    (is_finished || call_kernel(SYS_access, source.c_str(), F_OK) != 0);
      continue;
    }
    // A removed directory still moves with its ancestors.
    const auto old_path = std::ranges::find_if(paths, [&, &source = source](std::string_view name) {
      return name.starts_with(source) &&
             (name.size() == source.size() ? !is_removed : name[source.size()] == '/');
    });
    if (old_path == paths.end()) continue;
    std::string new_path = target + old_path->substr(source.size());
    if (record->effect == Effect::remove_path && is_finished) paths.erase(old_path);
    std::erase(paths, new_path);
    paths.insert(paths.begin(), std::move(new_path));
  }
  return {std::move(paths), is_removed};
}

// All removed directories are empty, and refuse new entries. They differ in where ".." leads.
long open_removed_directory(std::string path, int flags) {
  // An ancestor that is absent was removed too.
  int level_count = 0;
  do {
    path.resize(std::min(path.rfind('/'), path.size()));
    ++level_count;
  } while (!path.empty() && call_kernel(SYS_access, path.c_str(), F_OK) == -ENOENT);
  uint64_t suffix = 0;
  call_kernel(SYS_getrandom, &suffix, sizeof suffix, 0);
  long result = 0;
  for (int level = 0; level < level_count; ++level) {
    path += fmt::format("/.tidemark-removed-{:016x}", suffix);
    if (result == 0) result = call_kernel(SYS_mkdir, path.c_str(), 0700);
  }
  if (result == 0) result = call_kernel(SYS_open, path.c_str(), flags);
  for (int level = 0; level < level_count; ++level, path.resize(path.rfind('/'))) {
    call_kernel(SYS_rmdir, path.c_str());
  }
  return result;
}

int64_t read_birth_time_ns(int descriptor) {
  struct statx status {};
  call_kernel(SYS_statx, descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  return status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
}

DirectoryIdentity identify_directory(int descriptor, const struct stat& status,
                                     const struct statfs& file_system) {
  const bool is_local =
      is_on_host_local_file_system(descriptor) || (file_system.f_flags & ST_RDONLY) != 0;
  // An overlay creates a directory anew at its first change.
  return {.local_mount_id = is_local ? get_host_id() + 2 * status.st_dev : 0,
          .inode = has_inode_numbers_per_mount(descriptor, file_system.f_type, status.st_ino)
                       ? 0
                       : status.st_ino,
          .birth_time_ns =
              file_system.f_type == OVERLAYFS_SUPER_MAGIC ? 0 : read_birth_time_ns(descriptor),
          .is_removed = read_descriptor_path(descriptor).ends_with(" (deleted)")};
}

void add_device_translation(int descriptor, const FileLocation& expected) {
  const struct stat status = get_descriptor_status(descriptor).status;
  const auto translations = std::span(device_translations).first(device_count);
  if (status.st_ino != expected.inode || device_count == kMaxDeviceCount ||
      std::ranges::count(translations, status.st_dev, &DeviceTranslation::kernel_number) != 0) {
    return;
  }
  device_translations[device_count] = {status.st_dev, expected.device};
  ++device_count;
}

InodeIdentity get_inode_identity(const FileLocation& location) {
  if (location.inode != 0) return {location.inode, location.birth_time_ns};
  return {location.directory.inode, location.directory.birth_time_ns};
}

long open_scratch_file(const std::string& path, int flags, std::string& failure) {
  const long handle = open_long_path(path, 0);
  const long result =
      handle < 0 || (flags & O_PATH) != 0 ? handle : open_new_description(handle, flags);
  if (result != handle) call_kernel(SYS_close, handle);
  if (result >= 0) return result;
  failure = fmt::format("the open file {} cannot be opened again on this host: {}", path,
                        std::strerror(static_cast<int>(-result)));
  return -1;
}

// Returns a descriptor with O_PATH if `path` is the directory of `location`, and otherwise -1.
long open_same_directory(const FileLocation& location, const std::string& path) {
  const long handle = open_long_path(path, O_DIRECTORY | O_NOFOLLOW);
  if (handle < 0) return -1;
  const DirectoryIdentity& expected = location.directory;
  const DirectoryIdentity present = locate_file(static_cast<int>(handle)).directory;
  if (present.local_mount_id == expected.local_mount_id && present.inode == expected.inode &&
      present.birth_time_ns == expected.birth_time_ns) {
    return handle;
  }
  call_kernel(SYS_close, handle);
  return -1;
}

// Finds a directory after another program has renamed it, or one ancestor, within the same parent.
long open_renamed_directory(const FileLocation& location) {
  const std::string& path = location.path;
  long result = -1;
  for (size_t end = path.size(); end != 0 && result < 0;) {
    const std::string suffix = path.substr(end);
    end = path.rfind('/', end - 1);
    if (end == std::string::npos) break;
    const std::string parent = path.substr(0, end + 1);
    for_each_entry(parent.c_str(), [&](const char* name) {
      if (result < 0)
        result = open_same_directory(location, fmt::format("{}{}{}", parent, name, suffix));
    });
  }
  return result;
}

// No call maps an inode to its path without privileges. This searches the file system
// breadth-first, upwards and downwards from the nearest ancestor that still exists.
long open_moved_directory(const FileLocation& location) {
  constexpr size_t kMaxEntryCount = 20'000;
  std::string origin = location.path;
  struct stat status {};
  do {
    origin.resize(origin.rfind('/'));
  } while (call_kernel(SYS_stat, (origin + '/').c_str(), &status) != 0 && !origin.empty());
  const dev_t device = status.st_dev;
  std::set<ino_t> visited_inodes;
  size_t entry_count = 0;
  for (std::deque paths{origin}; !paths.empty(); paths.pop_front()) {
    const std::string& path = paths.front();
    if (call_kernel(SYS_newfstatat, AT_FDCWD, path.empty() ? "/" : path.c_str(), &status,
                    AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT) != 0 ||
        !S_ISDIR(status.st_mode) || status.st_dev != device ||
        !visited_inodes.insert(status.st_ino).second) {
      continue;
    }
    if (status.st_ino == location.directory.inode) return open_same_directory(location, path);
    if (!path.empty()) paths.push_back(path.substr(0, path.rfind('/')));
    if (entry_count >= kMaxEntryCount) continue;
    for_each_entry((path + '/').c_str(), [&](std::string_view name) {
      if (name != "." && name != ".." && entry_count++ < kMaxEntryCount)
        paths.push_back(fmt::format("{}/{}", path, name));
    });
  }
  return -1;
}

}  // namespace

uint64_t read_host_id() {
  uint64_t host_id = 1;
  for_each_line("/proc/sys/kernel/random/boot_id",
                [&](std::string_view line) { host_id |= std::hash<std::string_view>()(line); });
  // A /proc with subset=pid has no boot ID.
  if (utsname names{}; host_id == 1 && call_kernel(SYS_uname, &names) == 0)
    host_id |= std::hash<std::string_view>()(names.nodename);
  return host_id;
}

uint64_t get_host_id() {
  if (cached_host_id == 0) cached_host_id = read_host_id();
  return cached_host_id;
}

int64_t read_file_clock_ns() { return read_clock_ns(CLOCK_REALTIME_COARSE); }

int64_t get_change_time_ns(const struct stat& status) {
  return status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
}

int64_t get_modification_time_ns(const struct stat& status) {
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

bool is_unchanged_since_start(const struct stat& status) {
  // A timestamp in whole seconds stands for any time within that second.
  const int64_t max_truncation_ns = status.st_ctim.tv_nsec == 0 ? 999'999'999 : 0;
  return get_change_time_ns(status) + max_truncation_ns < start_time_ns;
}

bool is_same_file(const FileLocation& expected, const FileLocation& present) {
  if (is_scratch_path(expected.path)) return true;
  if (expected.inode == 0) return is_same_directory(expected.directory, present.directory);
  if (is_on_other_host(expected) || expected.is_on_read_only_mount) {
    if (expected.size == present.size) return true;
    if (is_on_other_host(expected)) return false;
  }
  const bool has_birth_times = expected.birth_time_ns != 0 && present.birth_time_ns != 0;
  if (has_birth_times && expected.birth_time_ns != present.birth_time_ns) return false;
  if (expected.inode == present.inode) return true;
  if (expected.mount_id == 0 || expected.mount_id == present.mount_id) return false;
  // Such a file system identifies a file only by its path. An input must be unchanged.
  return has_birth_times || expected.is_open_for_writing ||
         (expected.size == present.size &&
          expected.modification_time_ns == present.modification_time_ns);
}

std::string read_descriptor_path(int descriptor) {
  std::string path = read_long_path(descriptor);
  // The client of a shared file system may drop the entry of a file that still has its name.
  if (constexpr std::string_view kSuffix = " (deleted)"; path.ends_with(kSuffix)) {
    std::string name = path.substr(0, path.size() - kSuffix.size());
    const struct stat status = get_descriptor_status(descriptor).status;
    if (struct stat named{}; S_ISREG(status.st_mode) && status.st_nlink != 0 &&
                             call_kernel(SYS_lstat, name.c_str(), &named) == 0 &&
                             get_identity(named) == get_identity(status)) {
      return name;
    }
  }
  if (!path.starts_with("/proc/")) return path;
  const std::string own_directory = fmt::format("/proc/{}/", get_real_process_id());
  if (path.starts_with(own_directory)) path.replace(0, own_directory.size(), "/proc/self/");
  return path;
}

FileLocation locate_file(int descriptor) {
  FileLocation location{.path = read_descriptor_path(descriptor)};
  struct stat status {};
  struct statfs file_system {};
  if (call_kernel(SYS_fstat, descriptor, &status) != 0) return location;
  call_kernel(SYS_fstatfs, descriptor, &file_system);
  if (std::ranges::count(kGeneratedFileSystems, file_system.f_type) != 0) return location;
  if (S_ISDIR(status.st_mode))
    location.directory = identify_directory(descriptor, status, file_system);
  location.permissions = status.st_mode & ALLPERMS;
  if (!S_ISREG(status.st_mode)) return location;
  if (is_on_host_local_file_system(descriptor)) location.host_id = get_host_id();
  location.inode = status.st_ino;
  const FileIdentity program_identity = translate_identity(get_identity(status));
  location.device = program_identity.device;
  location.program_inode = program_identity.inode;
  location.size = status.st_size;
  location.is_on_read_only_mount = (file_system.f_flags & ST_RDONLY) != 0;
  if (has_inode_numbers_per_mount(descriptor, file_system.f_type, status.st_ino)) {
    location.mount_id = get_host_id() + 2 * status.st_dev;
  }
  location.modification_time_ns = get_modification_time_ns(status);
  location.is_open_for_writing =
      (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
  location.is_unchanged_input = is_unchanged_since_start(status);
  location.birth_time_ns = read_birth_time_ns(descriptor);
  return location;
}

FileLocation locate_working_directory() {
  const long handle = call_kernel(SYS_open, "/proc/self/cwd", O_PATH | O_CLOEXEC);
  FileLocation location = locate_file(static_cast<int>(handle));
  call_kernel(SYS_close, handle);
  return location;
}

bool is_on_other_host(const FileLocation& location) {
  return location.host_id != 0 && location.host_id != get_host_id();
}

void prepare_file_search(std::vector<PathChange> changes) {
  cached_host_id = 0;
  get_host_id();
  device_count = 0;
  delete std::exchange(path_changes, new std::vector(std::move(changes)));
}

long open_located_file(const FileLocation& location, const char* program_path, int flags,
                       std::string& failure, bool is_needed) {
  // The scratch directory is in the state of the next record, and its files have new inodes.
  if (is_scratch_path(location.path) && !location.directory.is_removed) {
    return open_scratch_file(relocate_scratch_path(location.path), flags, failure);
  }
  const std::string name = program_path[0] != '\0' ? program_path : location.path;
  // By default, Fortran opens its inputs with O_RDWR.
  const bool is_input = (flags & O_ACCMODE) == O_RDONLY ||
                        ((flags & (O_ACCMODE | O_APPEND)) == O_RDWR && location.size != 0);
  if (is_on_other_host(location) && !is_input) {
    failure = fmt::format("the open file {} is on a local file system of the failed host", name);
    return -1;
  }
  auto [paths, is_removed_directory] = follow_path_changes(location.path);
  if (location.directory.is_removed || (location.inode == 0 && is_removed_directory)) {
    const long descriptor = is_needed ? open_removed_directory(paths.front(), flags) : -ENOENT;
    if (descriptor >= 0) return descriptor;
    failure = fmt::format("the removed directory {} cannot be restored on this host: {}", name,
                          std::strerror(static_cast<int>(-descriptor)));
    return -1;
  }
  // Such a path may be a link that depends on the process or the host, as /dev/stdout does.
  if (program_path[0] == '/') {
    PathBuffer buffer;
    paths.insert(paths.front() == location.path ? paths.begin() : paths.end(),
                 translate_proc_path(program_path, buffer));
  }
  bool is_replaced = false;
  long result = -ENOENT;
  for (const std::string& path : paths) {
    // Unlike an open for writing, this has no effect on a file of another process.
    const long handle = open_long_path(path, flags & O_NOFOLLOW);
    if (handle < 0) {
      if (result == -ENOENT) result = handle;
      continue;
    }
    const FileLocation present = locate_file(static_cast<int>(handle));
    const bool is_found =
        is_same_file(location, present) ||
        is_recreated_file(get_inode_identity(location), get_inode_identity(present));
    if (is_found) add_device_translation(static_cast<int>(handle), location);
    if (is_found && (flags & O_PATH) != 0) return handle;
    if (is_found) result = open_new_description(handle, flags);
    call_kernel(SYS_close, handle);
    if (result >= 0) return result;
    is_replaced |= !is_found;
  }
  failure = is_replaced && result == -ENOENT
                ? fmt::format("the open file {} was replaced by another file", name)
                : fmt::format("the open file {} cannot be opened again on this host: {}", name,
                              std::strerror(static_cast<int>(-result)));
  return -1;
}

long open_new_description(long descriptor, int flags) {
  const FixedMessage path("/proc/self/fd/{}", descriptor);
  flags &= ~(O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW | O_TMPFILE);
  long result = call_kernel(SYS_open, path.get_text(), flags);
  // The mode does not restrict the descriptor that has created a file, or one from before chmod().
  struct stat status {};
  if (result == -EACCES && call_kernel(SYS_fstat, descriptor, &status) == 0 &&
      call_kernel(SYS_chmod, path.get_text(), status.st_mode | S_IRUSR | S_IWUSR) == 0) {
    result = call_kernel(SYS_open, path.get_text(), flags);
    call_kernel(SYS_chmod, path.get_text(), status.st_mode);
  }
  return result;
}

uint64_t translate_device_number(uint64_t device) {
  bool is_taken = false;
  for (const auto& [kernel_number, program_number] :
       std::span(device_translations).first(device_count)) {
    if (kernel_number == device) return program_number;
    is_taken |= program_number == device;
  }
  return is_taken ? makedev(major(device) | kUnusedMajorBit, minor(device)) : device;
}

void enter_working_directory(const FileLocation& location, bool is_needed) {
  std::string failure;
  long handle = open_located_file(location, "", O_PATH, failure);
  // Without a birth time, a new directory may have reused the inode number.
  if (handle < 0 && is_needed && location.directory.inode != 0 &&
      location.directory.birth_time_ns != 0 && location.path.starts_with('/')) {
    handle = open_renamed_directory(location);
    if (handle < 0) handle = open_moved_directory(location);
  }
  const long result = call_kernel(SYS_fchdir, handle);
  call_kernel(SYS_close, handle);
  if (result == 0 || !is_needed) return;
  const bool is_replaced = call_kernel(SYS_access, location.path.c_str(), X_OK) == 0;
  fail_replay(FixedMessage(
      "the working directory '{}' {}", location.path,
      is_replaced ? "was replaced by another one" : "is not accessible on this machine"));
}

}  // namespace tidemark
