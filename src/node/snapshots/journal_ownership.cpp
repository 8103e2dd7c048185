#include "node/snapshots/journal_ownership.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "common/undo_record.h"

namespace tidemark {

using namespace std::chrono_literals;

JournalOwnership::JournalOwnership(const NodeOptions& options, SharedNodeState& node_state)
    : lease_length_(
          std::max(DirectoryLock::kMinLeaseLength, options.failure_timeout.value_or(0ms))),
      start_timeout_(options.start_timeout),
      unavailable_timeout_(options.unavailable_timeout),
      journal_directory_(options.snapshots.get_journal_directory()),
      held_directory_(check_system_call(::open("/dev/null", O_PATH | O_CLOEXEC), "/dev/null")),
      node_state_(&node_state) {
  node_state.snapshot_directory_descriptor = held_directory_.get();
}

void JournalOwnership::set_membership_deadline(BootClock::time_point deadline) {
  {
    const std::scoped_lock guard(mutex_);
    membership_deadline_ = deadline;
  }
  publish_deadline();
}

std::unique_ptr<DirectoryLock> JournalOwnership::open_lock(
    const std::filesystem::path& snapshot_directory) {
  return std::make_unique<DirectoryLock>(snapshot_directory / kUndoDirectoryName, job_id_,
                                         lease_length_, [weak_self = weak_from_this()] {
                                           if (const auto self = weak_self.lock())
                                             self->publish_deadline();
                                         });
}

void JournalOwnership::lock_journal(const std::filesystem::path& snapshot_directory) try {
  const std::scoped_lock locking(locking_mutex_);
  {
    const std::scoped_lock guard(mutex_);
    std::erase_if(holds_,
                  [](const Hold& hold) { return hold.lock->get_lease()->is_deleted.load(); });
    const auto is_present = [&](const Hold& hold) {
      return hold.directory == snapshot_directory && !hold.is_moved;
    };
    if (std::ranges::any_of(holds_, is_present)) return;
  }
  std::unique_ptr<DirectoryLock> lock = open_lock(snapshot_directory);
  const auto deadline = std::chrono::steady_clock::now() + start_timeout_ + lease_length_;
  for (; lock->try_lock_shared() != DirectoryLock::Result::locked;
       std::this_thread::sleep_for(50ms)) {
    if (std::chrono::steady_clock::now() > deadline)
      throw SupersededJob("another job is rolling back the files of " +
                          snapshot_directory.string());
  }
  if (snapshot_directory == journal_directory_) {
    const FileDescriptor directory(check_system_call(
        ::open(snapshot_directory.c_str(), O_PATH | O_CLOEXEC), snapshot_directory));
    check_system_call(::dup3(directory.get(), held_directory_.get(), O_CLOEXEC), "dup3");
  }
  {
    const std::scoped_lock guard(mutex_);
    holds_.push_back({snapshot_directory, std::move(lock)});
  }
  publish_deadline();
} catch (const SupersededJob& error) {
  const std::scoped_lock guard(mutex_);
  superseded_reason_ = error.what();
  throw;
}

void JournalOwnership::abandon_moved_journal(const UndoDirectory& journal, uint64_t barrier_count) {
  const std::scoped_lock locking(locking_mutex_);
  const UndoDirectory held_journal =
      journal.get_journal_in(fmt::format("/proc/self/fd/{}", held_directory_.get()));
  if (!is_journal_moved(held_journal.get_path().c_str(), journal.get_path().c_str(), ::stat))
    return;
  held_journal.mark_incomplete(barrier_count, kMovedDirectoryReason);
  const std::scoped_lock guard(mutex_);
  for (Hold& hold : holds_) hold.is_moved |= hold.directory == journal_directory_;
}

void JournalOwnership::release_locks() {
  std::vector<Hold> holds;
  const std::scoped_lock guard(mutex_);
  node_state_ = nullptr;
  holds.swap(holds_);
}

void JournalOwnership::publish_deadline() {
  const std::scoped_lock guard(mutex_);
  if (node_state_ == nullptr) return;
  BootClock::time_point deadline =
      superseded_reason_ ? BootClock::time_point() : membership_deadline_;
  node_state_->membership_deadline = deadline;
  for (const Hold& hold : holds_)
    deadline = std::min(deadline, hold.lock->get_lease()->deadline.load());
  node_state_->lease_deadline = deadline;
}

std::optional<std::string> JournalOwnership::check_leases() {
  const std::scoped_lock guard(mutex_);
  for (Hold& hold : holds_) {
    const std::shared_ptr<const RecordLease> lease = hold.lock->get_lease();
    const std::string path = hold.directory / kUndoDirectoryName;
    if (lease->is_superseded) return "another job has taken over " + path;
    const BootClock::time_point now = BootClock::now();
    const BootClock::time_point deadline = lease->deadline;
    if (now < deadline || !node_state_->may_change_files) {
      hold.expiry_report_time.reset();
    } else if (!hold.expiry_report_time) {
      hold.expiry_report_time = now;
      spdlog::warn("the workers wait until their node has renewed its ownership record in {}",
                   path);
    } else if (now - *hold.expiry_report_time > unavailable_timeout_) {
      return fmt::format(
          "the ownership record in {} was not renewed within {} s "
          "(--unavailable-timeout)",
          path, unavailable_timeout_ / 1.0s);
    }
  }
  return superseded_reason_;
}

}  // namespace tidemark
