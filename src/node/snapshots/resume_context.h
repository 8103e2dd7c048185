// The part of a ProcessResumer that runs on its disk thread. The functions block, and throw
// std::exception.
#pragma once

#include <mutex>

#include "node/snapshots/process_resumer.h"

namespace tidemark {

ReplayFiles open_image_files(const std::filesystem::path& directory, const RankImage& image);

struct ProcessResumer::Preparation {
  ProcessRequest request;
  ImageSet images;
  std::optional<FileRollback> rollback;
  std::string unverified_reason;
  // It guards `is_cancelled`, and the calls of Context::has_lease.
  std::mutex mutex;
  bool is_cancelled = false;

  uint64_t get_barrier_count() const { return request.manifest.header.barrier_count; }
  const SnapshotProcesses& get_processes() const { return request.manifest.processes.value(); }
};

// Only the disk thread changes it.
struct ProcessResumer::Context {
  void check_job(Preparation& preparation) const;
  void verify_images(Preparation& preparation) const;
  // Waits while this node has no lease. Throws if the preparation is cancelled.
  void await_lease(Preparation& preparation) const;
  // The same for the lease of `rollback_lock` too.
  void await_rollback_lease(Preparation& preparation) const;
  void lock_exclusively(Preparation& preparation);
  // Follows lock_exclusively() in a shared directory.
  void check_generation(const Preparation& preparation) const;
  // Applies the records, and the truncations of the tee files of `images`.
  void apply_rollback(Preparation& preparation, const std::vector<RankImage>& images) const;
  void roll_back_files(Preparation& preparation);
  void plan_own_disk(Preparation& preparation);
  void roll_back_own_disk(Preparation& preparation);
  void check_files(const Preparation& preparation) const;
  std::string find_local_change(const ResumePoint::GenerationId& id) const;
  ImageSet read_images(const ResumePoint::GenerationId& id) const;
  void lock_shared(bool has_images) const;
  bool may_have_snapshot() const;
  // Precedes the start of a worker whose changes the resumed directory's journal will not have.
  void leave_journal(const ResumePoint::GenerationId& id, const UndoDirectory& own_journal);
  UndoDirectory get_journal(const Preparation& preparation) const {
    return {directory, preparation.request.manifest.lineage_id};
  }
  bool would_change_files(const Preparation& preparation) const;

  const NodeOptions options;
  const std::filesystem::path directory;
  const std::shared_ptr<const StoredRuntime> runtime;
  const std::shared_ptr<JournalOwnership> ownership;
  const std::function<bool()> has_lease;
  std::unique_ptr<DirectoryLock> rollback_lock;
  bool has_left_journal = false;
  // The result of check_local_files().
  std::optional<std::string> local_change;
};

}  // namespace tidemark
