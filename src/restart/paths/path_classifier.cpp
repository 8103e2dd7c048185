#include "restart/paths/path_classifier.h"

#include <fcntl.h>
#include <sys/statfs.h>

#include <algorithm>
#include <climits>

#include "common/file_systems.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// They store no files, unlike kMemoryDirectories.
constexpr std::string_view kKernelDirectories[] = {"/dev", "/proc", "/sys"};
constexpr std::string_view kMemoryDirectories[] = {"/dev/shm", "/dev/mqueue", "/dev/hugepages"};
// For root, whose permissions do not tell the installation from other files.
constexpr std::string_view kSystemDirectories[] = {
    "/bin", "/etc",  "/lib",  "/lib32", "/lib64",       "/nix",
    "/opt", "/sbin", "/snap", "/usr",   "/run/systemd", "/var/lib/sss"};
constexpr std::string_view kPrefixDirectories[] = {"bin", "lib", "lib64", "libexec",
                                                   "share/tidemark"};

// LLVM's OpenMP runtime registers its process in such a file, only to detect a second copy of
// itself. At the exit it accepts that the file is missing, or belongs to another process.
constexpr std::string_view kRuntimeRegistrationPrefixes[] = {"/dev/shm/__KMP_REGISTERED_LIB_",
                                                             "/tmp/__KMP_REGISTERED_LIB_"};

constexpr uint64_t kFuseRootInode = 1;

bool is_within_any(std::string_view path, const auto& directories) {
  return std::ranges::any_of(directories, [&](std::string_view directory) {
    return is_within_directory(path, directory);
  });
}

bool is_runtime_registration(std::string_view path) {
  return std::ranges::any_of(kRuntimeRegistrationPrefixes, [&](std::string_view prefix) {
    return path.starts_with(prefix) &&
           path.find_first_not_of("0123456789_", prefix.size()) == path.npos;
  });
}

// An O_PATH descriptor of a prefix of a path.
class PrefixHandle {
 public:
  PrefixHandle(std::string_view path, size_t size) {
    // A copy of the whole prefix would need much stack.
    std::array<char, NAME_MAX + 2> part{};
    descriptor_ = call_kernel(SYS_openat, AT_FDCWD, "/", O_PATH | O_CLOEXEC);
    for (path = path.substr(0, size); path.size() > 1 && descriptor_ >= 0;) {
      const size_t end = path.size() <= part.size() ? path.size() : path.rfind('/', part.size());
      part[path.copy(part.data(), std::min(end - 1, part.size() - 1), 1)] = '\0';
      const long next = call_kernel(SYS_openat, descriptor_, part.data(), O_PATH | O_CLOEXEC);
      call_kernel(SYS_close, std::exchange(descriptor_, end == 0 ? -1 : next));
      path.remove_prefix(end);
    }
  }
  PrefixHandle(const PrefixHandle&) = delete;
  PrefixHandle& operator=(const PrefixHandle&) = delete;
  ~PrefixHandle() { call_kernel(SYS_close, descriptor_); }

  int get_descriptor() const { return static_cast<int>(descriptor_); }

  // It is zero for an absent path.
  unsigned long read_mount_id() const { return tidemark::read_mount_id(get_descriptor()); }

  struct stat read_status() const {
    struct stat status {};
    call_kernel(SYS_fstat, descriptor_, &status);
    return status;
  }

  bool is_modifiable() const {
    const FixedMessage link("/proc/self/fd/{}", descriptor_);
    const long result = call_kernel(SYS_faccessat, AT_FDCWD, link.get_text(), W_OK);
    // The owner can change the mode.
    return result != -EROFS &&
           (result != -EACCES || read_status().st_uid == call_kernel(SYS_geteuid));
  }

 private:
  long descriptor_;
};

size_t get_parent_size(std::string_view path, size_t size) { return path.rfind('/', size - 1); }

bool is_on_stable_shared_mount(const PathEntry& entry) {
  const PrefixHandle handle(entry.path, entry.existing_size);
  struct statfs file_system {};
  call_kernel(SYS_fstatfs, handle.get_descriptor(), &file_system);
  const uint64_t inode = handle.read_status().st_ino;
  return is_shared_file_system(file_system.f_type) &&
         ((file_system.f_type == kFuseMagic && inode == kFuseRootInode) ||
          !has_inode_numbers_per_mount(handle.get_descriptor(), file_system.f_type, inode));
}

// Whether the user can change neither the entry nor a directory above it in its mount, whose root
// on the first host is `mount_point`.
bool is_unmodifiable_entry(const PathEntry& entry, std::string_view mount_point) {
  const size_t root_size = mount_point == "/" ? 0 : mount_point.size();
  if (entry.existing_size < root_size) return false;
  for (size_t size = entry.existing_size;; size = get_parent_size(entry.path, size)) {
    const PrefixHandle handle(entry.path, size);
    if (handle.is_modifiable()) return false;
    if (size == 0) return true;
    // An empty directory may be in the place of the first host's mount.
    if (size == root_size) {
      return handle.read_mount_id() !=
             PrefixHandle(entry.path, get_parent_size(entry.path, size)).read_mount_id();
    }
  }
}

// Only a listing reads a directory.
PathAccess get_entry_access(const PathEntry& entry, PathAccess access) {
  const bool is_status =
      !entry.is_target || (S_ISDIR(entry.status.st_mode) &&
                           (access == PathAccess::create_directory || access == PathAccess::read));
  return is_status ? PathAccess::status : access;
}

}  // namespace

long read_file_system_type(const PathEntry& entry) {
  struct statfs file_system {};
  call_kernel(SYS_fstatfs, PrefixHandle(entry.path, entry.existing_size).get_descriptor(),
              &file_system);
  return file_system.f_type;
}

bool is_transient_path(std::string_view path) {
  return is_runtime_registration(path) ||
         (is_within_any(path, kKernelDirectories) && !is_within_any(path, kMemoryDirectories));
}

PathClassifier::PathClassifier(FirstHost first_host, const ChangedPaths& changed_paths,
                               const CommonPathRecorder* recorder)
    : first_host_(std::move(first_host)), changed_paths_(changed_paths), recorder_(recorder) {
  const std::string& prefix = first_host_.installation_prefix;
  for (const std::string_view name : kPrefixDirectories) {
    installation_directories_.push_back(fmt::format("{}/{}", prefix == "/" ? "" : prefix, name));
  }
  if (call_kernel(SYS_geteuid) != 0) return;
  installation_directories_.insert(installation_directories_.end(), std::begin(kSystemDirectories),
                                   std::end(kSystemDirectories));
}

std::optional<FixedMessage> PathClassifier::check_path(int process_id, int directory,
                                                       std::string_view path, PathAccess access,
                                                       bool follows_link) const {
  PathWalk walk(process_id, directory, path, follows_link);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    const PathAccess entry_access = get_entry_access(*entry, access);
    const char* clause = check_entry(*entry, entry_access);
    if (clause == nullptr && is_watched_entry(*entry, entry_access)) {
      record_directory_dependencies(*entry, entry_access);
      clause = recorder_->record_displaced_access(*entry, entry_access);
    }
    if (clause != nullptr) return FixedMessage("uses {:.400}, {}", entry->path, clause);
  }
  if (!walk.has_failed()) return std::nullopt;
  return FixedMessage("uses the path '{:.400}', which cannot be resolved in {} bytes", path,
                      PATH_MAX);
}

// No checkpoint has the digests of a second start's first host, so the nodes compare whole
// directories. A new file or directory depends on no input.
void PathClassifier::record_directory_dependencies(const PathEntry& entry,
                                                   PathAccess access) const {
  if (!first_host_.is_displaced_start || access == PathAccess::replace ||
      access == PathAccess::create_directory) {
    return;
  }
  for (const std::string& directory : first_host_.common_directories) {
    if (is_within_directory(entry.path, directory))
      recorder_->record_directory_dependency(directory);
  }
}

void PathClassifier::record_common_path(int process_id, int directory, std::string_view path,
                                        PathAccess access, bool follows_link) const {
  PathWalk walk(process_id, directory, path, follows_link);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    const PathAccess entry_access = get_entry_access(*entry, access);
    if (is_watched_entry(*entry, entry_access)) recorder_->record_access(*entry, entry_access);
  }
}

void PathClassifier::record_common_write(int process_id, int descriptor) const {
  if (recorder_ == nullptr || !recorder_->has_table()) return;
  PathWalk walk(process_id, descriptor, "", /*follows_link=*/true);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (entry->is_target && is_watched_entry(*entry, PathAccess::change))
      recorder_->record_write(*entry, PathAccess::change);
  }
}

bool PathClassifier::is_watched_entry(const PathEntry& entry, PathAccess access) const {
  return recorder_ != nullptr && recorder_->has_table() && access != PathAccess::create_unnamed &&
         is_common_path(entry.path) &&
         !is_within_directory(entry.path, first_host_.scratch_directory) &&
         is_host_local_file_system(read_file_system_type(entry));
}

bool PathClassifier::is_common_path(std::string_view path) const {
  return is_within_any(path, first_host_.common_directories);
}

const char* PathClassifier::check_entry(const PathEntry& entry, PathAccess access) const {
  const std::string_view path = entry.path;
  if (S_ISDIR(entry.status.st_mode)) {
    if (access == PathAccess::create_unnamed) return nullptr;
    if (access == PathAccess::status && is_required_directory(entry) &&
        !is_change_missing(entry, access)) {
      return nullptr;
    }
  }
  if (is_within_directory(path, first_host_.scratch_directory) || is_transient_path(path) ||
      (path == first_host_.scratch_link && !first_host_.scratch_directory.empty())) {
    return nullptr;
  }
  const MountTable::Mount& mount = first_host_.mounts.find_mount(path);
  if (mount.may_be_shared && is_on_stable_shared_mount(entry)) return nullptr;
  if (is_change_missing(entry, access)) return "which the rank has changed on another host's disk";
  if ((!may_change_path(access) && is_common_link(entry)) || is_common_entry(entry) ||
      is_installed_entry(entry, access) || is_unmodifiable_entry(entry, mount.path)) {
    return nullptr;
  }
  return mount.may_be_shared
             ? "which is on no shared file system with stable inode numbers here"
             : "which may differ between hosts (use $TMPDIR, a shared file system or "
               "--common-directory)";
}

// Such a directory exists on both hosts.
bool PathClassifier::is_required_directory(const PathEntry& entry) const {
  const auto is_within_entry = [&](std::string_view path) {
    return is_within_directory(path, entry.path);
  };
  return entry.is_origin || is_within_entry(first_host_.working_directory) ||
         is_within_entry(first_host_.scratch_directory) ||
         is_within_entry(first_host_.scratch_link) ||
         std::ranges::any_of(first_host_.common_directories, is_within_entry) ||
         std::ranges::any_of(installation_directories_, is_within_entry) ||
         first_host_.mounts.has_shared_mount_within(entry.path);
}

// A link on the way to a declared directory, or one in the root directory such as /home.
bool PathClassifier::is_common_link(const PathEntry& entry) const {
  return S_ISLNK(entry.status.st_mode) &&
         (entry.path.rfind('/') == 0 ||
          std::ranges::any_of(first_host_.declared_directories, [&](std::string_view directory) {
            return is_within_directory(directory, entry.path);
          }));
}

bool PathClassifier::is_common_entry(const PathEntry& entry) const {
  return std::ranges::any_of(first_host_.common_directories, [&](const std::string& directory) {
    return is_within_directory(entry.path, directory) &&
           PrefixHandle(entry.path, entry.existing_size).read_mount_id() ==
               PrefixHandle(directory, directory.size()).read_mount_id();
  });
}

bool PathClassifier::is_installed_entry(const PathEntry& entry, PathAccess access) const {
  if (may_change_path(access) && !is_bytecode_cache(entry.path)) return false;
  const std::string& working_directory = first_host_.working_directory;
  return std::ranges::any_of(installation_directories_, [&](const std::string& directory) {
    // A job that runs in /opt/model has its own files there.
    return is_within_directory(entry.path, directory) &&
           !(is_within_directory(working_directory, directory) &&
             is_within_directory(entry.path, working_directory));
  });
}

bool PathClassifier::is_change_missing(const PathEntry& entry, PathAccess access) const {
  const std::string_view path = entry.path;
  if (is_bytecode_cache(path)) return false;
  // A change of a directory affects every path below it.
  for (size_t size = path.find('/', 1); size < path.size(); size = path.find('/', size + 1)) {
    const std::string_view ancestor = path.substr(0, size);
    if (changed_paths_.is_change_missing(ancestor) ||
        (size > entry.existing_size && changed_paths_.is_irregular_file_missing(ancestor))) {
      return true;
    }
  }
  if (!S_ISDIR(entry.status.st_mode)) {
    return changed_paths_.is_irregular_file_missing(path) ||
           (access != PathAccess::replace && changed_paths_.is_change_missing(path));
  }
  // A rename would give other names to the changed paths below the directory.
  return changed_paths_.is_change_missing(path) ||
         (access == PathAccess::list && changed_paths_.is_entry_change_missing(path)) ||
         (may_change_path(access) && changed_paths_.is_descendant_change_missing(path));
}

}  // namespace tidemark
