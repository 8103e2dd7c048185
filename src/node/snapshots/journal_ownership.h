#pragma once

#include <mutex>
#include <vector>

#include "channel/node_memory.h"
#include "node/options/node_options.h"
#include "snapshot/directory_lock.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

// The locks that keep another job from rolling back the files of one incarnation's workers. These
// run only while the node's membership has a lease, and once they may change files, the locks too.
// Thread-safe.
class JournalOwnership : public std::enable_shared_from_this<JournalOwnership> {
 public:
  // It writes to `node_state` until release_locks().
  JournalOwnership(const NodeOptions& options, SharedNodeState& node_state);

  void set_membership_deadline(BootClock::time_point deadline);

  // Precedes the next two functions.
  void set_job_id(uint64_t job_id) { job_id_ = job_id; }
  // These two block, and throw std::exception. The first returns an unlocked object.
  std::unique_ptr<DirectoryLock> open_lock(const std::filesystem::path& snapshot_directory);
  // Takes a shared lock until release_locks(), unless it has one.
  void lock_journal(const std::filesystem::path& snapshot_directory);
  // Precedes lock_journal() for a snapshot. If the locked directory has been moved, this marks its
  // journal, which the workers will no longer find, and lets lock_journal() lock the new directory.
  void abandon_moved_journal(const UndoDirectory& journal, uint64_t barrier_count);
  // Follows the end of the workers.
  void release_locks();

  // Returns why the job must end, if it must. It logs an expired lease, so one thread calls it.
  std::optional<std::string> check_leases();

 private:
  struct Hold {
    std::filesystem::path directory;
    std::unique_ptr<DirectoryLock> lock;
    std::optional<BootClock::time_point> expiry_report_time;
    bool is_moved = false;
  };

  void publish_deadline();

  const std::chrono::milliseconds lease_length_;
  const std::chrono::milliseconds start_timeout_;
  const std::chrono::milliseconds unavailable_timeout_;
  const std::filesystem::path journal_directory_;
  // See SharedNodeState::snapshot_directory_descriptor. Its number never changes.
  const FileDescriptor held_directory_;
  std::atomic<uint64_t> job_id_ = 0;
  // It is held during file operations, unlike `mutex_`, which guards the members after it.
  std::mutex locking_mutex_;
  std::mutex mutex_;
  SharedNodeState* node_state_;
  BootClock::time_point membership_deadline_;
  std::vector<Hold> holds_;
  std::optional<std::string> superseded_reason_;
};

}  // namespace tidemark
