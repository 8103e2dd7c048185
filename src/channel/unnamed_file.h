#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "common/posix.h"
#include "restart/system/disk_calls.h"

namespace tidemark {

// Creates a file with mode 0600 on the file system of `directory`. It has no name, so it disappears
// with its last descriptor, also after SIGKILL. Throws std::system_error.
inline FileDescriptor create_unnamed_file(const std::string& directory) {
  constexpr int kFlags = O_RDWR | O_EXCL | O_CLOEXEC;
  long result = call_disk(SYS_openat, AT_FDCWD, directory.c_str(), O_TMPFILE | kFlags, 0600);
  // NFS lacks O_TMPFILE, and so does overlayfs before Linux 6.10.
  if (result == -EOPNOTSUPP) {
    uint64_t number = 0;
    call_kernel(SYS_getrandom, &number, sizeof number, 0);
    const std::string path = directory + "/.tidemark-" + std::to_string(number);
    result = call_disk(SYS_openat, AT_FDCWD, path.c_str(), O_CREAT | kFlags, 0600);
    if (result >= 0) call_disk(SYS_unlinkat, AT_FDCWD, path.c_str(), 0);
  }
  if (result >= 0) return FileDescriptor(static_cast<int>(result));
  throw std::system_error(static_cast<int>(-result), std::generic_category(),
                          "cannot create a file in " + directory);
}

// Whether the files of `directory` take memory.
inline bool is_memory_file_system(const std::string& directory) {
  struct statfs status {};
  return ::statfs(directory.c_str(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

}  // namespace tidemark
