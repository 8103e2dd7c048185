// Leases in a directory, which need neither file locks nor synchronized clocks.
//
// A record is a directory with one empty file. Its owner renews the lease by renaming that file.
// Another process that has seen one name for the length of the lease unlinks the file by that name.
// The file system orders the two operations, so either the removal or every later renewal fails.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "common/boot_clock.h"

namespace tidemark {

// The contents of the name of a record's file.
struct RecordName {
  uint64_t job_id = 0;
  // Equal for processes whose file locks certainly conflict, and 0 if that is unknown.
  uint64_t lock_scope = 0;
  uint64_t lease_length_ms = 0;
  // It starts at a random value, so no name occurs twice.
  uint64_t renewal_number = 0;
  bool operator==(const RecordName&) const = default;
};

// Any thread may read it.
struct RecordLease {
  // The maximum once the record has been deleted without a successor.
  std::atomic<BootClock::time_point> deadline;
  // Another process may have replaced the owner, so `deadline` is final.
  std::atomic<bool> is_superseded = false;
  std::atomic<bool> is_deleted = false;
};

// These two block, and throw std::exception. The first returns nothing for a missing record, and an
// empty name for one whose file it has missed during a renewal.
std::optional<RecordName> read_record_name(const std::filesystem::path& path);
// Returns false, and changes nothing, if the record no longer has `name`.
bool try_remove_record(const std::filesystem::path& path, const RecordName& name);

// A record of this process, which a thread renews until the destructor removes it.
class OwnershipRecord {
 public:
  // That thread calls them, possibly after the destructor has returned.
  struct Handlers {
    // The record has disappeared before its expiry.
    std::function<bool()> has_successor;
    // It may be empty.
    std::function<void()> on_deadline_change;
  };

  // Returns null if `path` has a record. Throws std::exception.
  static std::unique_ptr<OwnershipRecord> try_create(const std::filesystem::path& path,
                                                     RecordName name, Handlers handlers);
  // It abandons the removal if the file system hangs.
  ~OwnershipRecord();

  std::shared_ptr<const RecordLease> get_lease() const { return lease_; }

 private:
  const std::shared_ptr<RecordLease> lease_ = std::make_shared<RecordLease>();
  std::promise<void> release_request_;
  std::future<void> completion_;
};

}  // namespace tidemark
