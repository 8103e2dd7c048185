#pragma once

#include <atomic>

#include "node/replay/detached_replay.h"
#include "node/snapshots/journal_ownership.h"
#include "node/snapshots/stored_runtime.h"
#include "node/snapshots/trial_restores.h"
#include "snapshot/file_rollback.h"
#include "snapshot/resume_planner.h"
#include "snapshot/resume_point.h"

namespace tidemark {

// Continues the processes of a snapshot, for one incarnation of a node.
//
// The coordinator verifies the images, locks the undo journal, lets each rank's node restore its
// image on trial, and only then rolls the files back. An image then replaces its rank's start in
// main, until the rank has a checkpoint in this job.
class ProcessResumer {
 public:
  // `has_lease` is called on another thread, only while this object exists.
  ProcessResumer(const DetachedReplay::Context& context, const ResumePoint& resume_point,
                 std::shared_ptr<const StoredRuntime> runtime,
                 std::shared_ptr<JournalOwnership> ownership, std::function<bool()> has_lease);
  ~ProcessResumer() { cancel_preparation(); }

  // See ResumePlanner::Settings.
  void prepare_processes(const ProcessRequest& request, ProcessHandler on_prepared);
  // Ends the previous epoch. No file changes once it has returned, apart from a change in progress.
  void handle_configuration(const Configuration& configuration);
  void advance_time(ReplayWatchdog::Duration tick);

  // Keeps another job from rolling back the files, and then calls `on_locked`, unless
  // cancel_start() precedes that or another job has superseded this one. Its argument is false if
  // no snapshot of an earlier epoch exists, or can still be published.
  void lock_journal(Rank rank, std::function<void(bool may_have_snapshot)> on_locked);
  bool has_images() const { return resume_point_.get_id().has_images != 0; }
  // Follows the initialization of a rank that can use a snapshot's memory alone. `own_journal` is
  // that of this job.
  void record_start_in_main(const UndoDirectory& own_journal);
  // Precedes open_image(). It compares the files on this host's own disk with the snapshot, once.
  void check_local_files(std::function<void(std::string reason)> on_change);
  // Calls `on_opened` in any case, unless cancel_start() precedes that.
  // Before that, `on_path_uses` gets the rank's part of ImageSet::path_uses.
  void open_image(Rank rank, WorkerStart start, const UndoDirectory& own_journal,
                  std::function<void(const std::vector<PathUse>&)> on_path_uses,
                  std::function<void(const WorkerStart&, const ReplayFiles&)> on_opened);
  void cancel_start(Rank rank) { starts_.erase(rank); }

 private:
  // The disk thread shares these two.
  struct Context;
  struct Preparation;

  // Runs `task` on the disk thread, and then `continuation` unless there was an error.
  void run_step(std::function<void(Context&, Preparation&)> task,
                std::function<void()> continuation);
  void prepare_on_local_disks();
  void run_trials(const ProcessRequest& request, ProcessHandler on_finished);
  // At the coordinator, after the trials of all nodes.
  void finish_trials(const std::string& error);
  void cancel_preparation();
  void finish_preparation(ProcessOutcome outcome);

  const DetachedReplay::Context replay_context_;
  const ResumePoint& resume_point_;
  const std::shared_ptr<Context> context_;
  std::shared_ptr<Preparation> preparation_;
  ProcessHandler on_prepared_;
  // The ranks that start on this node in the present epoch.
  std::set<Rank> local_ranks_;
  std::optional<TrialRestores> trials_;
  // The continuations of lock_journal() and open_image() have weak references to these.
  std::map<Rank, std::shared_ptr<bool>> starts_;
  DiskThread disk_thread_;
};

}  // namespace tidemark
