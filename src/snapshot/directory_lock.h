#pragma once

#include <map>
#include <stdexcept>

#include "common/posix.h"
#include "snapshot/ownership_record.h"

namespace tidemark {

// Another job has replaced this one as the user of a directory.
struct SupersededJob : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A reader-writer lock between jobs, also on a file system whose locks do not reach other hosts.
//
// Each holder has a file lock and an OwnershipRecord, and may act only until its lease expires. An
// exclusive lock removes the expired records, after which their jobs never get the lock again. A
// file lock keeps a paused holder on the same host from being superseded, and shows at once that
// one has exited. That of another host only delays the successor, because NFS 3 never releases the
// locks of a host that has lost power.
//
// The functions block, and throw std::exception. See docs/design/process-snapshots.md.
class DirectoryLock {
 public:
  enum class Result : uint8_t {
    locked,
    // Another holder has its file lock, or has renewed its record since the first call.
    in_use,
    // Other holders have records, but show no sign of running.
    awaiting_expiry,
  };

  static constexpr std::chrono::milliseconds kMinLeaseLength{4000};
  // Linux writes the dirty pages of a paused holder within 35 s.
  static constexpr std::chrono::milliseconds kStaleLockTimeout{40'000};

  // Creates `directory` as a private one. A `job_id` of 0 is never recorded as superseded. See
  // OwnershipRecord::Handlers for `on_deadline_change`.
  DirectoryLock(const std::filesystem::path& directory, uint64_t job_id,
                std::chrono::milliseconds lease_length = kMinLeaseLength,
                std::function<void()> on_deadline_change = {},
                std::chrono::milliseconds stale_lock_timeout = kStaleLockTimeout);

  // The caller repeats these two until the result is `locked`. They throw SupersededJob.
  // The first also converts an exclusive lock, atomically.
  Result try_lock_shared();
  Result try_lock_exclusive();

  // Throws SupersededJob if the job can never get the lock of `directory` again.
  static void check_not_superseded(const std::filesystem::path& directory, uint64_t job_id);

  // Requires the lock.
  std::shared_ptr<const RecordLease> get_lease() const { return record_->get_lease(); }

 private:
  struct Observation {
    RecordName name;
    // When `name` was first seen.
    std::chrono::steady_clock::time_point time;
    bool was_renewed = false;
  };
  static constexpr const char* kRecordsDirectoryName = "owners";
  using RecordMap = std::map<std::filesystem::path, RecordName>;

  void open_file();
  bool try_lock_file(short type) const;
  // For a conflict with a file lock. Returns true if that was stale, and the file is a new one.
  bool try_replace_file();
  RecordMap list_records() const;
  std::unique_ptr<OwnershipRecord> try_create_record(const std::filesystem::path& path) const;
  // Removes `records` if all have expired, and then returns `locked`. Requires a file lock that
  // conflicts with those of their owners, unless `is_lock_stale`.
  Result remove_expired_records(const RecordMap& records, bool is_lock_stale = false);
  void mark_superseded(uint64_t job_id) const;
  void check_not_superseded() const { check_not_superseded(directory_, name_.job_id); }
  void mark_latest() const;
  void supersede_previous_jobs() const;

  const std::filesystem::path directory_;
  const std::filesystem::path records_directory_ = directory_ / kRecordsDirectoryName;
  const std::filesystem::path exclusive_path_ = records_directory_ / "exclusive";
  const std::function<void()> on_deadline_change_;
  const std::chrono::milliseconds stale_lock_timeout_;
  std::optional<std::chrono::steady_clock::time_point> first_conflict_time_;
  FileDescriptor file_;
  RecordName name_;
  std::map<std::filesystem::path, Observation> observations_;
  // It is removed before `file_` is closed.
  std::unique_ptr<OwnershipRecord> record_;
};

}  // namespace tidemark
