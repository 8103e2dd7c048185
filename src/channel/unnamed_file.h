#pragma once

#include <fcntl.h>

#include "common/posix.h"

namespace tidemark {

// Creates a file with mode 0600 on the file system of `directory`. It has no name, so it disappears
// with its last descriptor, also after SIGKILL. Throws std::system_error.
inline FileDescriptor create_unnamed_file(const std::string& directory) {
  const std::string operation = "cannot create a file in " + directory;
  return FileDescriptor(check_system_call(
      ::open(directory.c_str(), O_TMPFILE | O_RDWR | O_EXCL | O_CLOEXEC, 0600), operation));
}

}  // namespace tidemark
