#pragma once

#include <asio/steady_timer.hpp>

#include "diagnosis/status_service.h"
#include "node/memory/memory_controller.h"
#include "node/pages/shared_page_store.h"
#include "node/replay/replay_service.h"
#include "node/runtime/drain_service.h"
#include "node/runtime/membership_thread.h"
#include "node/runtime/node.h"
#include "node/runtime/outage_monitor.h"
#include "node/runtime/stencil_runner.h"
#include "node/runtime/stop_signal_handler.h"
#include "node/snapshots/process_snapshots.h"
#include "node/workers/common_directory_watcher.h"
#include "node/workers/common_file_hasher.h"
#include "node/workers/setup_gate.h"
#include "node/workers/worker_supervisor.h"
#include "protocol/engine/node_protocol.h"
#include "snapshot/snapshot_service.h"

namespace tidemark {

// One incarnation of a node: connects the protocol to the network, the membership service, the
// page store and the workers, on one event loop.
class NodeRuntime final : private NodeHost {
 public:
  NodeRuntime(const NodeOptions& options, const FileDescriptor& listener,
              const std::shared_ptr<MembershipStore>& store, unsigned eviction_count,
              NetworkFault network_fault, OutputForwarder& output, NodeMetrics& metrics,
              Profiler& profiler, ResumePoint& resume_point, std::string& move_refusal,
              DrainService& drains, uint64_t previous_job_id);

  // Returns the job's result, or nothing after an eviction.
  std::optional<NodeResult> run_event_loop();
  // After run_event_loop() has returned a result: see NodeResult::is_job_result.
  bool has_job_result() const {
    return configuration_ && !fencing_reason_ && !stop_signals_.is_ending_node_alone();
  }
  // Returns the argument for the next incarnation after an eviction.
  NetworkFault get_network_fault() const { return network_fault_; }
  std::optional<uint64_t> get_job_id() const {
    return configuration_ ? std::optional(configuration_->job_id) : std::nullopt;
  }

  const std::set<Rank>& get_unfenced_ranks() const { return workers_.get_unfenced_ranks(); }
  void mark_result(const UnverifiedResult& result) {
    protocol_.report_unverified_result(result.rank, result.reason);
  }

  // Asks for a snapshot at the next barrier that allows one. Returns false if the job has no
  // snapshot directory.
  bool request_snapshot(bool stops_job = false);

 private:
  using Clock = std::chrono::steady_clock;

  void send_message(NodeId destination, Envelope envelope, bool is_bulk) override;
  void prepare_connection(NodeId destination) override;
  void start_worker(Rank rank, const WorkerStart& start) override;
  void kill_worker(Rank rank) override;
  void send_reply(Rank rank, WorkerReply reply) override;
  void report_worker_failure(Rank rank, uint32_t incarnation) override;
  void report_unprotected_rank(Rank rank, const std::string& reason) override;
  void report_diff_fallback(Rank rank, const std::string& reason) override;
  void report_failed_audit(Rank rank, const std::string& reason) override;
  void report_recall_timeout(Rank rank) override;
  void report_missed_replay(Rank rank, const std::string& description) override;
  void report_unverified_result(const UnverifiedResult& result) override;
  MoveRequirements get_move_requirements(Rank rank) override;
  std::string check_move_requirements(const MoveRequirements& requirements) override;
  void report_cancelled_move(const std::string& description) override;
  void report_move_obstacle(const std::string& description) override {
    move_obstacle_ = description;
  }
  void report_copies_complete(Epoch epoch, bool can_move_ranks) override;
  void report_race(const std::string& description) override;
  void end_job(int exit_status, const std::string& reason) override;

  MembershipHandlers build_membership_handlers();
  WorkerSupervisor::Handlers build_worker_handlers();
  StopSignalHandler::Handlers build_stop_handlers();
  void end_node(int exit_status, const std::string& reason);
  void handle_configuration(std::shared_ptr<const Configuration> configuration);
  // Decodes a `Message`, and calls handle_message(source node, the message).
  template <class Message, class Handler>
  void connect_service(Service service, Handler handle_message);
  Peer get_peer(NodeId member_node) const;
  void send_pieces(NodeId destination, Service service, TrafficClass traffic,
                   std::vector<Bytes> pieces, bool is_bulk);
  // Starts the rank in main.
  void start_command(Rank rank, bool is_restart, WorkerStart start);
  void handle_request(Rank rank, WorkerRequest request);
  bool undo_move(Rank rank, const std::string& reason);
  // Ends the accounts of a worker whose process has ended.
  void remove_worker(Rank rank);
  void detach_exited_workers();

  // Follows a handler: runs those of the waiting requests and messages, and then flush_batch().
  void finish_batch();
  // Sends what the handlers since the previous call have produced.
  void flush_batch();
  void adapt_delta_effort();
  void schedule_tick();
  void serve_drains();
  void watch_outage(Clock::time_point now);
  void report_outage_to_workers();
  void report_path_uses();
  void sample_memory();
  nlohmann::json get_node_status() const;

  const NodeOptions& options_;
  OutputForwarder& output_;
  // Why no rank may move to this node, if that is so. It outlives the incarnation.
  std::string& move_refusal_;
  // When this incarnation has requested its eviction; see undo_move().
  std::optional<Clock::time_point> failed_start_time_;
  const unsigned eviction_count_;
  DrainService& drains_;
  // See JobHost::report_move_obstacle().
  std::string move_obstacle_;
  NetworkFault network_fault_ = NetworkFault::none;
  NodeMetrics& metrics_;
  Profiler& profiler_;
  const HostShare share_;
  const Member self_;
  asio::io_context io_context_{1};
  SharedPageStore store_;
  const std::shared_ptr<JournalOwnership> journal_ownership_ =
      std::make_shared<JournalOwnership>(options_, store_.get_node_state());
  // It releases the locks after the end of `workers_`, even if a hung disk thread has a reference.
  const std::unique_ptr<JournalOwnership, void (*)(JournalOwnership*)> journal_release_{
      journal_ownership_.get(), [](JournalOwnership* ownership) { ownership->release_locks(); }};
  ResumePoint& resume_point_;
  SnapshotService snapshots_;
  MembershipThread membership_;
  Transport& transport_ = membership_.get_protocol_transport();
  ProcessLauncher launcher_{io_context_};
  ReplayService replays_{io_context_,
                         options_,
                         protocol_,
                         launcher_,
                         store_.get_descriptor(),
                         profiler_,
                         metrics_.get_checkpoint_statistics()};
  NodeProtocol protocol_;
  MemoryController memory_{options_, store_.get_descriptor(), protocol_};
  StencilRunner stencil_runner_{io_context_,
                                options_,
                                protocol_,
                                store_,
                                transport_,
                                memory_,
                                std::bind_front(&NodeRuntime::send_pieces, this)};
  StencilService& stencils_ = stencil_runner_.get_service();
  WorkerSupervisor workers_;
  ProcessSnapshots processes_{{io_context_, options_, launcher_, store_.get_descriptor()},
                              {protocol_, replays_, workers_, resume_point_,
                               store_.get_node_state(), journal_ownership_, snapshots_}};
  SetupGate setup_gate_{io_context_,
                        [this](Rank rank) {
                          if (!fencing_reason_)
                            protocol_.handle_request(rank, SetupEffectRequest{});
                        },
                        [this](const std::string& reason) { end_job(1, reason); }};
  std::optional<CommonDirectoryWatcher> directory_watcher_;
  std::optional<CommonFileHasher> file_hasher_;
  StatusService status_;
  StopSignalHandler stop_signals_;
  asio::steady_timer tick_timer_;

  std::shared_ptr<const Configuration> configuration_;
  std::optional<NodeResult> result_;
  // The ranks whose first start was on this node.
  std::set<Rank> first_ranks_;
  // The ranks whose workers have exited, and whose views `store_` still has.
  std::set<Rank> exited_ranks_;
  // The latest epoch whose joining replicas this node has refused.
  std::optional<Epoch> refused_epoch_;
  // The latest handler has received a worker's request or a peer's message.
  bool has_received_event_ = false;
  bool is_recovering_ = false;
  bool is_ending_ = false;
  bool has_job_failed_ = false;
  // A worker has learned of a lost rank or of an outage, and may fail for that reason.
  bool has_reported_loss_ = false;
  // A worker of this node has ended the job without such a reason.
  bool has_program_failed_ = false;
  // The job has ended with kUnverifiedJobStatus.
  bool is_unverified_ = false;
  // It has ended with kStoppedJobStatus.
  bool is_stopped_ = false;
  uint64_t barrier_count_ = 0;
  // Since the last acquire or commit.
  uint64_t staged_bytes_ = 0;
  Clock::time_point heap_trim_time_ = Clock::time_point::max();
  bool has_final_memory_sample_ = false;
  OutageMonitor outages_;
  // Set when an outage has reached its timeout, on this node or another.
  std::optional<std::string> fencing_reason_;
};

}  // namespace tidemark
