#pragma once

#include <asio/steady_timer.hpp>
#include <list>

#include "snapshot/local_rollback.h"

namespace tidemark {

// At the coordinator, for one epoch: finds the newest generation of which every part is intact on
// some member. Errors reach PeerCalls::Handlers::on_error.
class ResumePlanner {
 public:
  struct Settings {
    NodeId self{};
    // For messages.
    std::filesystem::path directory;
    // The nodes of the job that are not members. They may have parts.
    std::vector<NodeId> absent_nodes;
    // Until then, a plan that lacks a part waits for an epoch with those nodes.
    asio::steady_timer::time_point join_deadline;
    // Verifies the images, and rolls the files back. If it is empty, the ranks start in main.
    ProcessPreparer prepare_processes;
    // Follows a plan that has a file on only one of several disks.
    std::function<void()> on_missing_copy;
    // See SnapshotOptions.
    std::function<bool(uint64_t checksum, uint64_t job_id)> can_resume;
  };

  // `on_error` reports that `join_deadline` has passed, or that the processes cannot continue.
  ResumePlanner(asio::io_context& io_context, PeerCalls& calls, Settings settings,
                std::function<void(const std::string& message)> on_error)
      : calls_(calls),
        settings_(std::move(settings)),
        on_error_(std::move(on_error)),
        join_timer_(std::make_shared<asio::steady_timer>(io_context, settings_.join_deadline)) {}

  void request_plan(PeerCalls::ReplyHandler on_plan);
  // Precedes the first request_plan() if no worker of the job has started.
  void require_rollback() { needs_rollback_ = true; }

 private:
  void find_manifests();
  void add_manifests(const ManifestList& list);
  void remove_foreign_candidates();
  void try_newest_generation();
  // Divides the parts among the members, so that they verify a shared directory once, in parallel.
  // The manifest lists them by node, so the same hosts get those of their own disks.
  void query_assigned_parts();
  // Asks all members for the parts that the assigned one lacks.
  void query_missing_parts();
  void add_parts(NodeId node, const PartList& list);
  PartQuery list_missing_parts() const;
  void finish_generation();
  void check_processes();
  void request_trials(std::vector<std::string> restored_paths,
                      const std::function<void(const std::string&)>& on_finished);
  void handle_outcome(const ProcessOutcome& outcome);
  bool has_candidate_with_images() const;
  void finish_plan();
  void count_copies();
  void await_absent_nodes(const std::string& part_name);

  PeerCalls& calls_;
  const Settings settings_;
  const std::function<void(const std::string& message)> on_error_;
  // Its handler holds a weak reference, because it may be queued when the epoch ends.
  const std::shared_ptr<asio::steady_timer> join_timer_;
  // The intact manifests, by file name.
  std::map<std::string, std::string> manifest_texts_;
  uint64_t newest_checksum_ = 0;
  // Manifests that have not been tried.
  std::set<SnapshotFileName> candidates_;
  // By file name.
  std::map<std::string, std::string> damage_;
  // Why the newer generations are unusable.
  std::string errors_;
  Manifest manifest_;
  ResumePlan plan_;
  // One for each generation that was tried.
  std::list<LocalRollback> local_rollbacks_;
  size_t open_query_count_ = 0;
  bool is_complete_ = false;
  bool needs_rollback_ = false;
  std::vector<PeerCalls::ReplyHandler> waiters_;
};

}  // namespace tidemark
