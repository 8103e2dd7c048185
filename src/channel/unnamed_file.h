#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "common/posix.h"

namespace tidemark {

// Creates a file with mode 0600 on the file system of `directory`. It has no name, so it disappears
// with its last descriptor, also after SIGKILL. Throws std::system_error.
inline FileDescriptor create_unnamed_file(const std::string& directory) {
  const std::string operation = "cannot create a file in " + directory;
  return FileDescriptor(check_system_call(
      ::open(directory.c_str(), O_TMPFILE | O_RDWR | O_EXCL | O_CLOEXEC, 0600), operation));
}

// Whether the files of `directory` take memory.
inline bool is_memory_file_system(const std::string& directory) {
  struct statfs status {};
  return ::statfs(directory.c_str(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

}  // namespace tidemark
