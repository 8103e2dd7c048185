#pragma once

#include <string>

#include "common/posix.h"

namespace tidemark {

// Keeps two launchers from using one --run-directory, in which they would overwrite each other's
// pid files. A child process holds the DirectoryLock, because a thread that is blocked on a frozen
// file system would keep the launcher from exiting. Throws std::exception.
class RunDirectoryLock {
 public:
  // It creates the directory, unless `path` is empty. It waits for the expiry of the record of a
  // launcher that has died on another host. It must precede the creation of threads.
  explicit RunDirectoryLock(const std::string& path);
  ~RunDirectoryLock();

  // Throws if another launcher has taken the directory over, because this one was paused.
  void check_ownership() const;

 private:
  const std::string description_;
  // Its flock() also excludes other users, and earlier releases.
  FileDescriptor directory_;
  pid_t holder_id_ = 0;
  FileDescriptor holder_socket_;
};

}  // namespace tidemark
