// Keeps what a rollback discards, under its full path. The functions block, and throw
// std::exception.
#pragma once

#include <functional>
#include <set>

#include "snapshot/job_file.h"

namespace tidemark {

class RollbackBackup {
 public:
  // `is_replaced` says whether the rollback removes or replaces a directory.
  RollbackBackup(const std::filesystem::path& snapshot_directory, uint64_t barrier_count,
                 std::function<bool(const std::filesystem::path&)> is_replaced);

  void move_file(const std::filesystem::path& path);
  void copy_range(const std::filesystem::path& path, FileRange range);
  // Those that it has created: one in the snapshot directory, and others beside the files for which
  // that has no space.
  std::string describe_directories() const;

 private:
  using Store = std::function<void(const std::filesystem::path& backup_path)>;

  // Calls `store` with an unused path whose last name has `suffix`, and which has room for `size`
  // bytes if that can be arranged.
  void store_backup(const std::filesystem::path& path, const std::string& suffix, int64_t size,
                    const Store& store);
  void store_backup_in(const std::filesystem::path& directory, const std::string& path,
                       const std::string& suffix, const Store& store);
  // A directory on the file system of `path`.
  std::filesystem::path select_nearby_directory(const std::filesystem::path& path) const;

  const std::filesystem::path snapshot_directory_;
  const std::string name_;
  const std::function<bool(const std::filesystem::path&)> is_replaced_;
  std::set<std::string> directories_;
};

}  // namespace tidemark
