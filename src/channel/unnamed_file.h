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
  const long result = call_disk(SYS_openat, AT_FDCWD, directory.c_str(),
                                O_TMPFILE | O_RDWR | O_EXCL | O_CLOEXEC, 0600);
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
