#include "common/locked_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace tidemark {
namespace {

namespace fs = std::filesystem;

FileDescriptor open_directory(const fs::path& path) {
  return FileDescriptor(::open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// Returns zeros if the descriptor is invalid or stale.
struct stat get_file_status(const FileDescriptor& file) {
  struct stat status {};
  ::fstat(file.get(), &status);
  return status;
}

// Returns false if another process uses the directory, or has removed it.
bool try_lock_exclusively(const FileDescriptor& directory) {
  return ::flock(directory.get(), LOCK_EX | LOCK_NB) == 0 &&
         get_file_status(directory).st_nlink != 0;
}

// Removes `path`, and the entries below it that are on the file system `device`. It follows no
// symbolic link. Returns the first error.
std::error_code remove_entries(const fs::path& path, dev_t device) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return {};
  std::error_code first_error;
  std::error_code error;
  if (S_ISDIR(status.st_mode) && status.st_dev == device) {
    if ((status.st_mode & S_IRWXU) != S_IRWXU) ::chmod(path.c_str(), S_IRWXU);
    for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      const std::error_code entry_error = remove_entries(entry->path(), device);
      if (!first_error) first_error = entry_error;
    }
  }
  fs::remove(path, error);
  return first_error ? first_error : error;
}

// Children of a killed user may still be creating or removing files in the tree.
std::error_code remove_tree(const fs::path& path) {
  constexpr unsigned kMaxAttemptCount = 10'000;
  struct stat parent {};
  ::stat(path.parent_path().c_str(), &parent);
  std::error_code error;
  for (unsigned attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    error = remove_entries(path, parent.st_dev);
    if (error != std::errc::no_such_file_or_directory && error != std::errc::directory_not_empty) {
      break;
    }
  }
  return error;
}

void remove_abandoned_directories(const fs::path& prefix) {
  for (const fs::path& path : find_own_directories(prefix)) {
    const FileDescriptor directory = open_directory(path);
    if (try_lock_exclusively(directory)) remove_tree(path);
  }
}

}  // namespace

LockedDirectory::LockedDirectory(const fs::path& prefix, const std::string& name)
    : prefix_(prefix), path_(prefix.string() + name) {
  const std::string description = "creating " + path_.string() + " (see TMPDIR)";
  // The loop repeats if the last user removes the directory before this process has locked it.
  do {
    if (::mkdir(path_.c_str(), 0700) != 0 && errno != EEXIST) check_system_call(-1, description);
    lock_ = open_directory(path_);
    if (lock_.get() < 0 && errno == ENOENT) continue;
    check_system_call(lock_.get(), description);
    if (get_file_status(lock_).st_uid != ::geteuid()) {
      throw std::runtime_error(description + ": it belongs to another user");
    }
    if (try_lock_exclusively(lock_)) {
      for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
        if (const std::error_code error = remove_tree(entry.path())) {
          throw std::system_error(error, "removing " + entry.path().string());
        }
      }
    }
    check_system_call(
        TEMP_FAILURE_RETRY(::flock(lock_.get(), LOCK_SH)),
        "flock on " + path_.string() + " (set TMPDIR to a file system with file locks)");
  } while (get_file_status(lock_).st_nlink == 0);
  remove_abandoned_directories(prefix);
}

void LockedDirectory::release_directory() const {
  ::flock(lock_.get(), LOCK_UN);
  if (try_lock_exclusively(lock_)) remove_tree(path_);
  try {
    // The ranks of a resumed job have used the directory of its first job.
    remove_abandoned_directories(prefix_);
  } catch (const fs::filesystem_error&) {
    // The parent has been removed.
    return;
  }
}

std::vector<fs::path> find_own_directories(const fs::path& prefix) {
  std::vector<fs::path> paths;
  // The parent may be writable without being readable.
  for (const fs::directory_entry& entry : fs::directory_iterator(
           prefix.parent_path(), fs::directory_options::skip_permission_denied)) {
    struct stat status {};
    if (entry.path().native().starts_with(prefix.native()) &&
        ::lstat(entry.path().c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        status.st_uid == ::geteuid()) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

}  // namespace tidemark
