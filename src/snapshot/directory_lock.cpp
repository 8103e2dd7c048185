#include "snapshot/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "common/files.h"
#include "common/undo_record.h"
#include "snapshot/file.h"
#include "snapshot/format.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// An empty file for each job that has had the lock since the last exclusive one, and for each
// superseded one.
constexpr std::string_view kLatestExtension = ".latest";
constexpr std::string_view kSupersededExtension = ".superseded";

fs::path get_job_path(const fs::path& directory, uint64_t job_id, std::string_view extension) {
  return directory / fmt::format("{:x}{}", job_id, extension);
}

bool is_superseded(const fs::path& directory, uint64_t job_id) {
  revalidate_directory(directory);
  std::error_code ignored_error;
  return fs::exists(get_job_path(directory, job_id, kSupersededExtension), ignored_error);
}

FileDescriptor open_lock_file(const fs::path& path) {
  return FileDescriptor(
      check_system_call(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path));
}

// Returns 0 or an error number.
int set_file_lock(const FileDescriptor& file, short type, off_t offset) {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1
  };
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0 ? 0 : errno;
}

// Each holder also has a shared lock of this byte. NFS 2 and some FUSE servers have 31-bit offsets.
off_t get_scope_offset(const RecordName& name) {
  return static_cast<off_t>(2 + name.lock_scope % (1U << 30));
}

bool is_lock_conflict(int error) { return error == EAGAIN || error == EACCES; }

// Identifies the kernel's inode of the lock file, if a test shows that it enforces locks.
uint64_t identify_lock_scope(const FileDescriptor& file, const fs::path& path) {
  constexpr off_t kTestOffset = 1;
  const FileDescriptor second_file = open_lock_file(path);
  const int first_error = set_file_lock(file, F_WRLCK, kTestOffset);
  const bool has_conflict = is_lock_conflict(first_error) ||
                            is_lock_conflict(set_file_lock(second_file, F_WRLCK, kTestOffset));
  set_file_lock(file, F_UNLCK, kTestOffset);
  std::string boot_id;
  std::ifstream(kBootIdPath) >> boot_id;
  struct stat status {};
  if (!has_conflict || boot_id.empty() || ::fstat(file.get(), &status) != 0) return 0;
  const std::string identity = fmt::format("{} {} {}", boot_id, status.st_dev, status.st_ino);
  return compute_snapshot_checksum(std::as_bytes(std::span(identity)));
}

}  // namespace

DirectoryLock::DirectoryLock(const fs::path& directory, uint64_t job_id,
                             std::chrono::milliseconds lease_length,
                             std::function<void()> on_deadline_change,
                             std::chrono::milliseconds stale_lock_timeout)
    : directory_(fs::absolute(directory)),
      on_deadline_change_(std::move(on_deadline_change)),
      stale_lock_timeout_(stale_lock_timeout),
      name_{.job_id = job_id, .lease_length_ms = static_cast<uint64_t>(lease_length.count())} {
  create_private_directory(directory_);
  create_private_directory(records_directory_);
  open_file();
}

void DirectoryLock::open_file() {
  file_ = open_lock_file(directory_ / "lock");
  name_.lock_scope = identify_lock_scope(file_, directory_ / "lock");
}

bool DirectoryLock::try_lock_file(short type) const {
  const int error = set_file_lock(file_, type, 0);
  // Without a scope, nothing depends on the file lock.
  if (error != 0 && !is_lock_conflict(error) && name_.lock_scope != 0)
    throw std::system_error(error, std::generic_category(), "locking " + directory_.string());
  if (error == 0)
    set_file_lock(file_, type == F_UNLCK ? F_UNLCK : F_RDLCK, get_scope_offset(name_));
  return !is_lock_conflict(error);
}

bool DirectoryLock::try_replace_file() {
  // Only a process of this kernel can have locked that byte, and it is then still alive.
  if (is_lock_conflict(set_file_lock(file_, F_WRLCK, get_scope_offset(name_)))) {
    first_conflict_time_.reset();
    return false;
  }
  set_file_lock(file_, F_UNLCK, get_scope_offset(name_));
  const auto now = std::chrono::steady_clock::now();
  if (!first_conflict_time_) first_conflict_time_ = now;
  if (remove_expired_records(list_records(), /*is_lock_stale=*/true) != Result::locked ||
      now - *first_conflict_time_ <= stale_lock_timeout_) {
    return false;
  }
  fs::remove(directory_ / "lock");
  open_file();
  first_conflict_time_.reset();
  return true;
}

DirectoryLock::RecordMap DirectoryLock::list_records() const {
  revalidate_directory(records_directory_);
  RecordMap records;
  for (const fs::directory_entry& entry : fs::directory_iterator(records_directory_)) {
    if (entry.path().has_extension()) continue;
    if (const auto name = read_record_name(entry.path())) records[entry.path()] = *name;
  }
  return records;
}

std::unique_ptr<OwnershipRecord> DirectoryLock::try_create_record(const fs::path& path) const {
  return OwnershipRecord::try_create(
      path, name_,
      {std::bind_front(is_superseded, records_directory_, name_.job_id), on_deadline_change_});
}

void DirectoryLock::mark_superseded(uint64_t job_id) const {
  if (job_id == 0 || job_id == name_.job_id) return;
  const File file(get_job_path(records_directory_, job_id, kSupersededExtension),
                  O_WRONLY | O_CREAT);
}

void DirectoryLock::check_not_superseded(const fs::path& directory, uint64_t job_id) {
  if (is_superseded(directory / kRecordsDirectoryName, job_id))
    throw SupersededJob("another job has taken over " + directory.string());
}

void DirectoryLock::mark_latest() const {
  if (name_.job_id == 0) return;
  const File file(get_job_path(records_directory_, name_.job_id, kLatestExtension),
                  O_WRONLY | O_CREAT);
}

// A previous job may have a node without a record, such as a coordinator without ranks.
void DirectoryLock::supersede_previous_jobs() const {
  if (name_.job_id == 0) return;
  const fs::path own_path = get_job_path(records_directory_, name_.job_id, kLatestExtension);
  for (const fs::directory_entry& entry : fs::directory_iterator(records_directory_)) {
    if (entry.path().extension() == kLatestExtension && entry.path() != own_path)
      fs::rename(entry.path(), fs::path(entry.path()).replace_extension(kSupersededExtension));
  }
  mark_latest();
}

DirectoryLock::Result DirectoryLock::remove_expired_records(const RecordMap& records,
                                                            bool is_lock_stale) {
  // It follows the reading of `records`, and therefore their last renewals.
  const auto now = std::chrono::steady_clock::now();
  Result result = Result::locked;
  for (const auto& [path, name] : records) {
    Observation& observation =
        observations_.try_emplace(path, Observation{name, now}).first->second;
    if (observation.name != name) observation = {name, now, /*was_renewed=*/true};
    const bool has_exited =
        !is_lock_stale && name.lock_scope != 0 && name.lock_scope == name_.lock_scope;
    // The margin is for clocks with different rates.
    std::chrono::milliseconds length(name.lease_length_ms + name.lease_length_ms / 32);
    if (is_lock_stale) length = std::max(length, stale_lock_timeout_);
    if (has_exited || (name.lease_length_ms != 0 && now - observation.time > length)) continue;
    if (result != Result::in_use)
      result = observation.was_renewed ? Result::in_use : Result::awaiting_expiry;
  }
  if (result != Result::locked) return result;
  for (const auto& [path, name] : records) {
    mark_superseded(name.job_id);
    if (!try_remove_record(path, name)) return Result::in_use;
  }
  return result;
}

// Both kinds of holder create their record before they look for the other kind.
DirectoryLock::Result DirectoryLock::try_lock_shared() {
  if (!record_ && !try_lock_file(F_RDLCK)) return Result::in_use;
  std::random_device device;
  std::unique_ptr<OwnershipRecord> record =
      try_create_record(records_directory_ / fmt::format("{:08x}{:08x}", device(), device()));
  if (!record) return Result::in_use;
  revalidate_directory(records_directory_);
  const std::optional<RecordName> exclusive_name = read_record_name(exclusive_path_);
  if (exclusive_name && exclusive_name->job_id != name_.job_id) {
    const Result result = remove_expired_records({{exclusive_path_, *exclusive_name}});
    if (result != Result::locked) return result;
  }
  check_not_superseded();
  mark_latest();
  record_ = std::move(record);
  try_lock_file(F_RDLCK);
  return Result::locked;
}

DirectoryLock::Result DirectoryLock::try_lock_exclusive() {
  check_not_superseded();
  if (!try_lock_file(F_WRLCK) && !(try_replace_file() && try_lock_file(F_WRLCK)))
    return Result::in_use;
  Result result = remove_expired_records(list_records());
  if (result == Result::locked) {
    record_ = try_create_record(exclusive_path_);
    RecordMap records = list_records();
    records.erase(exclusive_path_);
    if (record_ && records.empty()) {
      check_not_superseded();
      supersede_previous_jobs();
      return result;
    }
    record_.reset();
    result = Result::in_use;
  }
  try_lock_file(F_UNLCK);
  return result;
}

}  // namespace tidemark
