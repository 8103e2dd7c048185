#pragma once

#include <asio/steady_timer.hpp>
#include <chrono>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "node/checkpoints/checkpoint_store.h"
#include "node/workers/idle_poller.h"
#include "node/workers/move_requirements.h"
#include "node/workers/node_metrics.h"
#include "node/workers/process_fence.h"
#include "node/workers/replay_watchdog.h"
#include "node/workers/steal_monitor.h"
#include "node/workers/storage_wait_meter.h"
#include "node/workers/worker_environment.h"
#include "node/workers/worker_exit.h"
#include "node/workers/worker_process.h"
#include "node/workers/worker_streams.h"
#include "node/wrappers/wrapper_monitor.h"
#include "protocol/types/path_uses.h"
#include "protocol/types/rank_status.h"

namespace tidemark {

// Starts, watches and stops the node's worker processes, and connects them to their channels.
class WorkerSupervisor {
 public:
  struct Handlers {
    std::function<void(Rank, WorkerRequest)> on_request;
    // These three report the kinds of WorkerExit: succeeded, killed and failed.
    std::function<void(Rank)> on_exit;
    std::function<void(Rank)> on_failure;
    std::function<void(int exit_status, const std::string& reason)> on_error;
    std::function<bool()> is_memory_exhausted = [] { return false; };
    // Precedes `on_request` for a CheckpointRequest.
    std::function<void(Rank, const CheckpointRequest&, FileDescriptor)> on_checkpoint;
    // The worker has been killed for `reason`.
    std::function<void(Rank, const std::string& reason)> on_replay_failure;
    // Precedes `on_request` for an InitializeRequest; see WorkerChannel::send_view_file().
    std::function<void(Rank, FileDescriptor)> on_view_file;
    // See NodeProtocol::has_input_backlog().
    std::function<bool(Rank)> has_input_backlog = [](Rank) { return false; };
    // See membership::Lease. It does not depend on the event loop.
    std::function<bool()> has_lease = [] { return true; };
    // See MembershipService::get_setup_time().
    std::function<std::optional<std::chrono::seconds>()> get_setup_time = [] {
      return std::nullopt;
    };
    // The worker has failed for `reason` before its InitializeRequest. Returns true if another node
    // will continue the rank, in which case no other handler is called.
    std::function<bool(Rank, const std::string& reason)> undo_move = [](Rank, const std::string&) {
      return false;
    };
    // See NodeProtocol::report_unverified_result().
    std::function<void(Rank, const std::string& reason)> on_unverified_result;
    // See WrapperMonitor::Handlers.
    std::function<void(const std::string& text)> on_wrapper_warning;
    // The output up to the offsets is delivered, and the worker waits for Acknowledged.
    std::function<void(Rank, const SnapshotCut&, const StreamOffsets&)> on_snapshot_cut;
    // See NodeProtocol::handle_replayed_pages().
    std::function<void(Rank, std::vector<PageImage>)> on_replayed_pages;
    // See NodeProtocol::report_path_uses().
    std::function<void(const std::vector<PathUse>&)> on_path_uses;
  };

  WorkerSupervisor(asio::io_context& io_context, const NodeOptions& options,
                   int node_memory_descriptor, OutputForwarder& output, NodeMetrics& metrics,
                   Handlers handlers);
  WorkerSupervisor(const WorkerSupervisor&) = delete;
  ~WorkerSupervisor() { output_.get_deliveries().set_listener({}); }

  // `files` are those of `start.replay`.
  void start_worker(Rank rank, bool is_restart, const WorkerStart& start = {},
                    const ReplayFiles& files = {});
  // The rank continues, and the job exits with status 1. Call it before the rank's exit is
  // reported.
  void report_unverified_result(Rank rank, const std::string& reason) const {
    handlers_.on_unverified_result(rank, reason);
  }
  // Fails the replays that have made no progress; see ReplayWatchdog.
  void advance_time(ReplayWatchdog::Duration tick);
  // Call it at each tick, and at an eviction, which can precede the next one; see ProcessFence.
  void update_fence(bool is_evicted = false);
  // The ranks whose programs had children when this node woke from a pause without its lease, which
  // it has not regained. Nothing kept those from writing after their rank's restart.
  const std::set<Rank>& get_unfenced_ranks() const { return unfenced_ranks_; }
  bool has_replayed(Rank rank) const { return workers_.at(rank).has_replayed; }
  // See WorkerStreams::record_missing_protection().
  void record_missing_protection(const std::vector<RankStatus>& statuses);
  void kill_worker(Rank rank) { workers_.erase(rank); }
  // Sends SIGKILL to the workers and their descendants, so that no wrapper sees its program end.
  void kill_process_trees() { signal_process_trees(list_running_process_ids(), SIGKILL); }
  void send_reply(Rank rank, const WorkerReply& reply);
  // Reads requests again from the workers whose input backlog has ended.
  void resume_requests();
  void refuse_requests(const Refused& refusal);

  // Refuses all requests of each worker from its next commit on, or from its finalization.
  void refuse_commits(Refused refusal, bool only_finalization) {
    commit_refusal_ = std::move(refusal);
    refuses_only_finalization_ = only_finalization;
  }

  // Sends SIGTERM to the workers and their descendants, once, and starts their grace period. From
  // then on no worker starts, and only the success of a worker that has finalized is reported.
  void terminate_workers();
  // Terminates the workers and blocks until they have exited or the grace period is over. It is for
  // a node whose event loop has stopped, so it answers their requests with `refusal`. The period is
  // extended by the time that they have spent without a lease or waiting for a backup.
  void terminate_workers_and_wait(const Refused& refusal);
  // Likewise without SIGTERM, and for at most `timeout`.
  void refuse_requests_and_wait(const Refused& refusal, std::chrono::milliseconds timeout);
  bool may_have_successors() const;
  bool is_grace_period_over() const;
  // Returns whether terminate_workers() has kept a rank from finishing.
  bool has_interrupted_rank() const { return has_interrupted_rank_; }
  // Returns whether a worker's process, or the program under its wrapper, is still running.
  bool has_running_processes();

  // No replay can continue a rank that is inside system().
  bool is_in_shell_command(Rank rank) const {
    return workers_.contains(rank) && workers_.at(rank).shell_command_offsets;
  }
  // Returns whether such a rank cannot start again in main either.
  bool has_unrestartable_shell_command() const {
    return std::ranges::any_of(workers_, [](const auto& entry) {
      return entry.second.shell_command_offsets && !entry.second.is_restartable;
    });
  }
  // A worker that does not replay, and has not called tdm_init_worker although others have. It has
  // the start timeout, and a multiple of the time that they took.
  std::optional<Rank> find_uninitialized_worker() const;
  // For a worker that initializes now. It is 0 after a restart.
  std::chrono::seconds get_setup_time(Rank rank) const;
  // That of the program, also under a wrapper.
  pid_t get_program_id(Rank rank) const {
    return workers_.at(rank).channel->get_connected_process().process_id;
  }
  std::map<Rank, pid_t> get_process_ids() const;
  // Without those of memory.
  MoveRequirements get_move_requirements(Rank rank) const;

 private:
  static constexpr auto kNever = std::chrono::steady_clock::time_point::max();

  struct Worker {
    void refuse_requests(const Refused& refusal) {
      deferred_requests.clear();
      deferred_cut.reset();
      channel->refuse_requests(refusal);
    }
    void begin_shell_command();
    void end_shell_command();

    std::unique_ptr<NodeChannel> channel;
    // The input closes after the process is killed, which therefore reads no truncated input.
    std::unique_ptr<WorkerStreams> streams;
    std::unique_ptr<WrapperMonitor> wrapper;
    std::unique_ptr<WorkerProcess> process;
    std::chrono::steady_clock::time_point start_time;
    // The sum of its ticks, which omits the time in which the job was suspended, and
    // `storage_waits`.
    ReplayWatchdog::Duration running_time{};
    bool is_restart = false;
    // See add_worker_environment().
    uint32_t slot_index = 0;
    bool has_replayed = false;
    // From its ReplayedPages, until ReplayFinished.
    std::vector<PageImage> replayed_pages;
    // From its HostLocalOutput.
    std::string local_output_path;
    // From its HostDependency.
    std::string host_dependency;
    // The last estimate of what the trace of its wrappers has cost.
    mutable std::chrono::milliseconds trace_delay{};
    // The offsets at its ShellCommandStarted, until ShellCommandEnded.
    std::optional<StreamOffsets> shell_command_offsets;
    std::optional<uint64_t> shell_command_tee_offset;
    // Those of InitializeRequest::code_hashes.
    std::vector<std::string> code_paths;
    // It is set while the worker replays.
    std::optional<ReplayWatchdog> watchdog;
    // It is set until a restarted or resumed worker initializes.
    std::optional<StorageWaitMeter> storage_waits;
    bool is_initialized = false;
    bool may_have_successor = false;
    bool is_restartable = false;
    bool is_finalized = false;
    int wait_status = 0;
    // The timer delays the report of an exit. Its wait has a weak reference.
    std::shared_ptr<asio::steady_timer> exit_timer;
    // The first request waits until the output before `awaited_offsets` is delivered. So does a
    // successful exit. No replay would repeat that output afterwards.
    std::deque<WorkerRequest> deferred_requests;
    std::optional<StreamOffsets> awaited_offsets;
    bool is_exit_deferred = false;
    // It waits like a request.
    std::optional<SnapshotCut> deferred_cut;
    // Since when an output has been waiting for the backups.
    std::chrono::steady_clock::time_point output_request_time = kNever;
  };

  std::unique_ptr<WrapperMonitor> create_wrapper_monitor(Rank rank, const WorkerStart& start);
  uint32_t find_free_slot() const;
  std::vector<pid_t> list_running_process_ids();
  void handle_replay_report(Rank rank, const ReplayReport& report);
  void warn_of_local_file(Rank rank, const std::string& path);
  bool try_undo_move(Rank rank, const std::string& reason);
  void fail_replay(Rank rank, const std::string& reason);
  void receive_request(Rank rank, WorkerRequest request);
  // Returns whether the worker's oldest request can be handled now.
  bool prepare_request(Worker& worker, const WorkerRequest& request);
  bool requires_delivery(const WorkerRequest& request) const;
  // Returns whether the output that the worker had written at the first such call is delivered.
  // Otherwise handle_deliveries() runs after the next delivery.
  // `request` is null for an exit.
  bool check_delivery(Worker& worker, const WorkerRequest* request);
  // Lets a second start of `rank` compare the standard input that its setup reads.
  void replicate_setup_usage(Rank rank);
  // Passes the deferred SnapshotCut on, once the worker's output is written.
  void advance_cut(Rank rank);
  // handle_deliveries() runs after the next delivery.
  void watch_deliveries();
  void handle_deliveries();
  void handle_deferred_events(Rank rank);
  void handle_request(Rank rank, WorkerRequest request);
  void handle_exit(Rank rank, int wait_status);
  void report_exit(Rank rank, const WorkerExit& exit);
  void schedule_exit_report(Rank rank, const WorkerExit& exit, std::chrono::milliseconds delay);

  asio::io_context& io_context_;
  const NodeOptions& options_;
  int node_memory_descriptor_;
  OutputForwarder& output_;
  NodeMetrics& metrics_;
  Handlers handlers_;
  // Its threads end after the workers, which would leave them no time.
  IdlePoller idle_poller_{list_polled_cores(options_), std::chrono::milliseconds(500)};
  StealMonitor steal_monitor_;
  std::map<Rank, Worker> workers_;
  ProcessFence fence_;
  std::set<Rank> unfenced_ranks_;
  std::optional<Refused> commit_refusal_;
  bool refuses_only_finalization_ = false;
  // Of the last update_fence().
  std::chrono::steady_clock::time_point fence_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::duration stalled_grace_time_{};
  std::optional<std::chrono::steady_clock::time_point> grace_deadline_;
  bool has_interrupted_rank_ = false;
  bool has_warned_of_local_file_ = false;
};

}  // namespace tidemark
