#include "restart/files/scratch_tree.h"

#include <fcntl.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <map>

#include "restart/descriptors/file_location.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

using Entry = ScratchTree::Entry;

std::string describe_error(const std::string& path, long result) {
  return fmt::format("{}: {}", path, std::strerror(static_cast<int>(-result)));
}

// Returns the reason of a failure. If `unlocks_directories`, it gives the owner access to them.
std::optional<std::string> list_entries(const std::string& root, bool unlocks_directories,
                                        std::vector<Entry>& entries) {
  struct stat root_status {};
  if (call_kernel(SYS_lstat, root.c_str(), &root_status) == -ENOENT) return std::nullopt;
  std::optional<std::string> failure;
  const auto add_entries = [&](const std::string directory, const struct stat status) {
    if (status.st_dev != root_status.st_dev) {
      failure = fmt::format("{} is a mount point", directory);
      return;
    }
    if (unlocks_directories && (status.st_mode & S_IRWXU) != S_IRWXU) {
      call_kernel(SYS_chmod, directory.c_str(), status.st_mode | S_IRWXU);
    }
    const bool is_listed = for_each_entry(directory.c_str(), [&](std::string_view name) {
      if (name == "." || name == "..") return;
      Entry entry{.path = fmt::format("{}/{}", directory, name)};
      const long result = call_kernel(SYS_lstat, entry.path.c_str(), &entry.status);
      if (result != 0 && result != -ENOENT) failure = describe_error(entry.path, result);
      if (result == 0) entries.push_back(std::move(entry));
    });
    if (!is_listed) failure = fmt::format("{} cannot be listed", directory);
  };
  if (!S_ISDIR(root_status.st_mode)) return fmt::format("{} is not a directory", root);
  entries.push_back({root, root_status});
  for (size_t index = 0; index < entries.size() && !failure; ++index) {
    if (S_ISDIR(entries[index].status.st_mode)) {
      add_entries(entries[index].path, entries[index].status);
    }
  }
  return failure;
}

bool read_contents(const Entry& entry, std::vector<std::byte>& contents) {
  const int64_t size = entry.status.st_size;
  if (S_ISLNK(entry.status.st_mode)) {
    contents.resize(size);
    return call_kernel(SYS_readlink, entry.path.c_str(), contents.data(), size) == size;
  }
  if (!S_ISREG(entry.status.st_mode)) return true;
  // read_bytes() keeps the program's record locks, which closing a readable descriptor releases.
  const long handle = call_kernel(SYS_open, entry.path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
  const long result = read_bytes(static_cast<int>(handle), 0, size, contents);
  call_kernel(SYS_close, handle);
  return result == 0 && std::ssize(contents) == size;
}

// Security labels belong to the host.
bool has_extended_attributes(const Entry& entry) {
  std::string names(std::max(call_kernel(SYS_llistxattr, entry.path.c_str(), nullptr, 0), 0L), 0);
  if (!names.empty()) call_kernel(SYS_llistxattr, entry.path.c_str(), names.data(), names.size());
  return names.find("user.") != std::string::npos;
}

bool is_unchanged(const Entry& saved, const Entry& present) {
  if (S_ISDIR(saved.status.st_mode)) return S_ISDIR(present.status.st_mode);
  std::vector<std::byte> contents;
  return saved.status.st_nlink == 1 && present.status.st_ino == saved.status.st_ino &&
         present.status.st_mode == saved.status.st_mode && present.status.st_nlink == 1 &&
         get_change_time_ns(present.status) == get_change_time_ns(saved.status) &&
         read_contents(present, contents) && contents == saved.contents;
}

bool has_hard_link(const Entry& entry) {
  return !S_ISDIR(entry.status.st_mode) && entry.status.st_nlink != 1;
}

bool has_same_attributes(const Entry& first, const Entry& second) {
  return first.status.st_mode == second.status.st_mode &&
         get_modification_time_ns(first.status) == get_modification_time_ns(second.status);
}

// For two scans on one host. A directory may have other attributes.
bool is_same_entry(const Entry& first, const Entry& second) {
  if (first.status.st_ino != second.status.st_ino) return false;
  if (S_ISDIR(first.status.st_mode)) return S_ISDIR(second.status.st_mode);
  return has_same_attributes(first, second) && first.status.st_nlink == second.status.st_nlink &&
         first.contents == second.contents;
}

long create_entry(const Entry& entry) {
  const char* const path = entry.path.c_str();
  const mode_t type = entry.status.st_mode & S_IFMT;
  if (!entry.original_path.empty()) return call_kernel(SYS_link, entry.original_path.c_str(), path);
  if (type == S_IFDIR) {
    const long result = call_kernel(SYS_mkdir, path, S_IRWXU);
    return result < 0 ? result : call_kernel(SYS_chmod, path, S_IRWXU);
  }
  if (type == S_IFLNK) {
    const std::string target(reinterpret_cast<const char*>(entry.contents.data()),
                             entry.contents.size());
    return call_kernel(SYS_symlink, target.c_str(), path);
  }
  if (type != S_IFREG) return call_kernel(SYS_mknod, path, type, entry.status.st_rdev);
  const long descriptor = call_kernel(SYS_open, path, O_WRONLY | O_CREAT | O_EXCL, 0);
  if (descriptor < 0) return descriptor;
  const iovec segment{const_cast<std::byte*>(entry.contents.data()), entry.contents.size()};
  const long result =
      write_segments(static_cast<int>(descriptor), {&segment, 1}, segment.iov_len, 0);
  call_kernel(SYS_close, descriptor);
  return result;
}

// A needless call would give a kept entry a new change time.
void restore_attributes(const Entry& entry) {
  const char* const path = entry.path.c_str();
  struct stat status {};
  call_kernel(SYS_lstat, path, &status);
  if (status.st_gid != entry.status.st_gid) call_kernel(SYS_lchown, path, -1, entry.status.st_gid);
  if (status.st_mode != entry.status.st_mode && !S_ISLNK(status.st_mode)) {
    call_kernel(SYS_chmod, path, entry.status.st_mode & ALLPERMS);
  }
  if (get_modification_time_ns(status) == get_modification_time_ns(entry.status)) return;
  const timespec times[] = {entry.status.st_atim, entry.status.st_mtim};
  call_kernel(SYS_utimensat, AT_FDCWD, path, times, AT_SYMLINK_NOFOLLOW);
}

}  // namespace

std::optional<std::string> ScratchTree::save_entries(const std::string& root,
                                                     int64_t max_size_bytes) {
  entries_.clear();
  if (auto failure = list_entries(root, /*unlocks_directories=*/false, entries_)) return failure;
  std::map<ino_t, std::vector<Entry*>> files;
  int64_t size_bytes = 0;
  for (Entry& entry : entries_) {
    if (has_extended_attributes(entry))
      return fmt::format("{} has extended attributes", entry.path);
    if (S_ISDIR(entry.status.st_mode)) continue;
    std::vector<Entry*>& names = files[entry.status.st_ino];
    if (names.empty()) size_bytes += entry.status.st_size;
    if (!names.empty()) entry.original_path = names.front()->path;
    names.push_back(&entry);
  }
  if (size_bytes > max_size_bytes) {
    return fmt::format("its files have {} bytes, more than {}", size_bytes, max_size_bytes);
  }
  for (const auto& [inode, names] : files) {
    Entry& entry = *names.front();
    if (entry.status.st_nlink != names.size()) {
      return fmt::format("{} has a hard link in another directory", entry.path);
    }
    if (!read_contents(entry, entry.contents)) return fmt::format("{} cannot be read", entry.path);
  }
  return std::nullopt;
}

std::optional<std::string> ScratchTree::restore_entries(const std::string& root) const {
  std::vector<Entry> present_entries;
  if (auto failure = list_entries(root, /*unlocks_directories=*/true, present_entries)) {
    return failure;
  }
  std::map<std::string_view, const Entry*> missing_entries;
  for (const Entry& entry : entries_) missing_entries[entry.path] = &entry;
  for (auto iterator = present_entries.rbegin(); iterator != present_entries.rend(); ++iterator) {
    const Entry& present = *iterator;
    const auto saved = missing_entries.find(present.path);
    if (saved == missing_entries.end() && present.path == root) continue;
    if (saved != missing_entries.end() && is_unchanged(*saved->second, present)) {
      missing_entries.erase(saved);
      continue;
    }
    const long result =
        call_kernel(S_ISDIR(present.status.st_mode) ? SYS_rmdir : SYS_unlink, present.path.c_str());
    if (result < 0) return describe_error(present.path, result);
  }
  for (const Entry& entry : entries_) {
    const long result = missing_entries.contains(entry.path) ? create_entry(entry) : 0;
    if (result < 0) return describe_error(entry.path, result);
  }
  for (auto iterator = entries_.rbegin(); iterator != entries_.rend(); ++iterator) {
    restore_attributes(*iterator);
  }
  return std::nullopt;
}

void ScratchTree::relocate_entries() {
  for (Entry& entry : entries_) {
    entry.path = relocate_scratch_path(entry.path);
    entry.original_path = relocate_scratch_path(entry.original_path);
  }
}

std::optional<TreeChanges> ScratchTree::compute_changes(
    const ScratchTree& earlier_tree, size_t max_size_bytes,
    bool (*is_in_use)(const struct stat&)) const {
  std::map<std::string_view, const Entry*> new_entries;
  for (const Entry& entry : entries_) new_entries[entry.path] = &entry;
  TreeChanges changes;
  for (auto iterator = earlier_tree.entries_.rbegin(); iterator != earlier_tree.entries_.rend();
       ++iterator) {
    const Entry& earlier = *iterator;
    const auto later = new_entries.find(earlier.path);
    if (later != new_entries.end() && is_same_entry(earlier, *later->second)) {
      if (has_same_attributes(earlier, *later->second)) new_entries.erase(later);
      continue;
    }
    if (has_hard_link(earlier) || is_in_use(earlier.status)) return std::nullopt;
    changes.removed_paths.push_back(earlier.path);
  }
  size_t size_bytes = 0;
  for (const Entry& entry : entries_) {
    if (!new_entries.contains(entry.path)) continue;
    size_bytes += entry.path.size() + entry.contents.size();
    if (has_hard_link(entry) || size_bytes > max_size_bytes) return std::nullopt;
    changes.new_entries.push_back(
        {entry.path,
         entry.status.st_mode,
         get_modification_time_ns(entry.status),
         {reinterpret_cast<const char*>(entry.contents.data()), entry.contents.size()}});
  }
  return changes;
}

std::optional<std::string> TreeChanges::apply_changes() const {
  for (const std::string& path : removed_paths) {
    long result = call_kernel(SYS_unlink, path.c_str());
    if (result == -EISDIR) result = call_kernel(SYS_rmdir, path.c_str());
    if (result < 0) return describe_error(path, result);
  }
  for (const auto& [path, mode, time_ns, contents] : new_entries) {
    const std::span bytes = std::as_bytes(std::span(contents));
    const long result = create_entry({path, {.st_mode = mode}, {bytes.begin(), bytes.end()}});
    if (result < 0 && (result != -EEXIST || !S_ISDIR(mode))) return describe_error(path, result);
  }
  for (auto iterator = new_entries.rbegin(); iterator != new_entries.rend(); ++iterator) {
    const auto& [path, mode, time_ns, contents] = *iterator;
    if (!S_ISLNK(mode)) call_kernel(SYS_chmod, path.c_str(), mode & ALLPERMS);
    set_modification_time(path, time_ns);
  }
  return std::nullopt;
}

void set_modification_time(const std::string& path, int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(time_ns));
  const timespec times[] = {{0, UTIME_OMIT},
                            {seconds.count(), time_ns - std::chrono::nanoseconds(seconds).count()}};
  call_kernel(SYS_utimensat, AT_FDCWD, path.c_str(), times, AT_SYMLINK_NOFOLLOW);
}

}  // namespace tidemark
