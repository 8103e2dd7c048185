// Temporary directories that outlast their processes only until another one is created. All
// functions throw std::exception.
#pragma once

#include <filesystem>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// A private directory that processes of one host share. The first of them finds it empty, and the
// last one removes it. Each holds a shared flock(), so a directory without a lock is abandoned.
class LockedDirectory {
 public:
  // The path is `prefix` followed by `name`. The prefix must contain get_host_name(), because a
  // lock on a directory does not reach other hosts on every shared file system. Abandoned
  // directories with the same prefix are removed, now and at the release.
  LockedDirectory(const std::filesystem::path& prefix, const std::string& name);
  LockedDirectory(const LockedDirectory&) = delete;
  ~LockedDirectory() { release_directory(); }

  const std::filesystem::path& get_path() const { return path_; }
  // Does the destructor's work for a process that is about to kill itself. Any thread may call it.
  void release_directory() const;

 private:
  std::filesystem::path prefix_;
  std::filesystem::path path_;
  FileDescriptor lock_;
};

// Returns this user's directories whose paths start with `prefix`, including abandoned ones.
std::vector<std::filesystem::path> find_own_directories(const std::filesystem::path& prefix);

}  // namespace tidemark
