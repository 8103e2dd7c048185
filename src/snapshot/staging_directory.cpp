#include "snapshot/staging_directory.h"

#include <sys/stat.h>

#include "common/files.h"
#include "common/undo_record.h"
#include "snapshot/directory.h"
#include "snapshot/directory_lock.h"

namespace tidemark {

namespace fs = std::filesystem;

StagingDirectory::StagingDirectory(fs::path path) : path_(std::move(path)) {
  check_system_call(::mkdir(path_.c_str(), S_IRWXU), path_);
}

StagingDirectory::StagingDirectory(const fs::path& snapshot_directory, uint64_t barrier_count,
                                   uint64_t job_id)
    : StagingDirectory(snapshot_directory / format_file_name(generate_file_name(
                                                barrier_count, SnapshotFileKind::temporary))) {
  DirectoryLock::check_not_superseded(snapshot_directory / kUndoDirectoryName, job_id);
}

StagingDirectory::~StagingDirectory() {
  std::error_code ignored_error;
  fs::remove_all(path_, ignored_error);
}

void StagingDirectory::remove_entry(const fs::path& path) const {
  const fs::path staged_path = path_ / path.filename();
  if (::rename(path.c_str(), staged_path.c_str()) != 0 && errno != ENOENT && errno != ESTALE)
    check_system_call(-1, "removing " + path.string());
  std::error_code ignored_error;
  fs::remove_all(staged_path, ignored_error);
}

void remove_staging_directories(const fs::path& snapshot_directory) {
  constexpr unsigned kMaxAttemptCount = 100;
  revalidate_directory(snapshot_directory);
  for (const SnapshotFileName& name : list_files(snapshot_directory)) {
    const fs::path path = snapshot_directory / format_file_name(name);
    if (name.kind != SnapshotFileKind::temporary) continue;
    // Its job may add or remove an entry meanwhile.
    std::error_code error;
    for (unsigned count = 0; fs::is_directory(path); ++count) {
      if (count == kMaxAttemptCount) throw fs::filesystem_error("cannot remove", path, error);
      fs::remove_all(path, error);
    }
  }
}

}  // namespace tidemark
