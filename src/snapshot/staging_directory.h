// The fence that keeps a superseded job from publishing or removing a generation. The functions
// block, and throw std::exception.
#pragma once

#include <filesystem>

namespace tidemark {

// A temporary directory in a snapshot directory, through which a job renames the files that it
// publishes or removes. A successor marks the job as superseded, and then removes such directories.
// So either the constructor throws SupersededJob, or every later rename fails.
class StagingDirectory {
 public:
  // `job_id` is as in DirectoryLock.
  StagingDirectory(const std::filesystem::path& snapshot_directory, uint64_t barrier_count,
                   uint64_t job_id);
  StagingDirectory(const StagingDirectory&) = delete;
  ~StagingDirectory();

  const std::filesystem::path& get_path() const { return path_; }
  // Has no effect if `path` or this directory has been removed.
  void remove_entry(const std::filesystem::path& path) const;

 private:
  explicit StagingDirectory(std::filesystem::path path);

  const std::filesystem::path path_;
};

// Follows DirectoryLock::try_lock_exclusive(), and precedes the last check of the manifests.
void remove_staging_directories(const std::filesystem::path& snapshot_directory);

}  // namespace tidemark
