#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "common/posix.h"

namespace tidemark {

// The files of this installation that continue an image: the executables, libtidemark, and the
// libraries that the installation brings. They stay open, because an upgrade may replace them while
// the job runs. Thread-safe. The functions block, and throw std::exception.
class StoredRuntime {
 public:
  StoredRuntime();

  // The checksum of all files.
  uint64_t get_build_id() const;
  // Copies the files, in the layout of an installation, unless they are there. Returns the build
  // ID.
  uint64_t store_files(const std::filesystem::path& snapshot_directory) const;
  // Names the stored executable of `build_id` for a message, unless another user could have
  // replaced it, or could do so later.
  static std::string describe_continuation(const std::filesystem::path& snapshot_directory,
                                           uint64_t build_id);

 private:
  void add_file(const std::filesystem::path& prefix, const std::filesystem::path& path);

  // By their paths below the installation's prefix.
  std::map<std::filesystem::path, FileDescriptor> files_;
  mutable std::mutex mutex_;
  mutable std::optional<uint64_t> build_id_;
};

}  // namespace tidemark
