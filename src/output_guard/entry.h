// A path's status and its flags in the guard's table, for interposers.cpp.
#pragma once

#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstring>

#include "output_guard/guard_table.h"
#include "output_guard/library_call.h"

namespace tidemark {

inline constinit GuardTable table;

// It has no mode and no flags if the path does not exist.
struct Entry {
  explicit Entry(const PathArgument& path, int open_flags = O_NOFOLLOW) {
    const long handle =
        call_kernel(SYS_openat, path.directory, path.text, O_PATH | O_CLOEXEC | open_flags);
    if (handle < 0) return;
    call_kernel(SYS_readlinkat, AT_FDCWD, DescriptorPath(handle).text, canonical_path, PATH_MAX);
    call_kernel(SYS_fstat, handle, &status);
    call_kernel(SYS_close, handle);
    key = GuardTable::get_key(canonical_path);
    flags = table.get_flags(key);
  }

  bool has_flag(uint64_t mask) const { return (flags & mask) != 0; }
  bool is_directory() const { return S_ISDIR(status.st_mode); }
  // Returns errno of a rename of this directory to `target`, or 0.
  int find_rename_error(const Entry& target) const {
    const size_t size = std::strlen(canonical_path);
    const bool is_ancestor = std::strncmp(canonical_path, target.canonical_path, size) == 0 &&
                             target.canonical_path[size] == '/';
    if (is_ancestor) return EINVAL;
    return status.st_dev == target.status.st_dev ? 0 : EXDEV;
  }
  // Returns the result of a successful call.
  long update_flags(uint64_t added_flags, uint64_t removed_flags = 0) const {
    if (key != 0) table.update_flags(key, added_flags, removed_flags);
    return 0;
  }

  char canonical_path[PATH_MAX + 1] = {};
  struct stat status {};
  uint64_t key = 0;
  uint64_t flags = 0;
};

// The contents of a created directory count too, because its rename changes their keys.
inline bool is_created(Entry entry) {
  char* const path = entry.canonical_path;
  while (char* const separator = std::strrchr(path, '/')) {
    if ((table.get_flags(GuardTable::get_key(path)) & GuardTable::created) != 0) return true;
    *separator = '\0';
  }
  return false;
}

inline bool is_from_earlier_run(const Entry& entry) {
  return table.get_flags(GuardTable::get_device_key(entry.status.st_dev)) != 0 &&
         !is_created(entry);
}

inline bool has_earlier_contents(const Entry& entry) {
  return S_ISREG(entry.status.st_mode) && entry.status.st_nlink != 0 &&
         !entry.has_flag(GuardTable::inherited | GuardTable::replaced | GuardTable::shadowed) &&
         is_from_earlier_run(entry);
}

// Whether another rank, a subprocess or the program's setup may have written the file.
inline bool may_be_output(const Entry& entry) {
  const timespec& time = entry.status.st_mtim;
  return entry.status.st_size != 0 && has_earlier_contents(entry) &&
         (time.tv_sec * 1'000'000'000 + time.tv_nsec > static_cast<long>(table.get_start_time()) ||
          table.has_wrapper_timestamp(entry.status));
}

}  // namespace tidemark
