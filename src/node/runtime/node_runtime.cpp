#include "node/runtime/node_runtime.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sysexits.h>

#include <asio/post.hpp>

#include "common/progress.h"
#include "common/serialization.h"
#include "node/memory/process_heap.h"
#include "node/workers/move_requirements.h"
#include "stdio/process_token.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr auto kTickInterval = 100ms;
// With a core to spare, polling this long avoids the cost of sleeping between messages.
constexpr auto kPollTime = 200us;
// A node with a backlog of requests and messages handles them for this long before it sends the
// results. See journal/measurements/fixed-cost-of-a-step.md.
constexpr auto kMaxBatchDuration = 100us;
// For refused workers to handle their error.
constexpr auto kFencedExitTimeout = 10'000ms;
constexpr std::string_view kOutageReasonPrefix = "unavailable for";
// Outside the step that a recovery has delayed, the buffers of its copies are released.
constexpr auto kHeapTrimDelay = 1s;
// The output rate of DeltaEffort::smallest on one core.
constexpr double kEncodedBytesPerSecond = 1.5e9;
// If prediction saves this part of the bytes, few of the workers' own records cross the link. Both
// ends then gain more from the processor time of DeltaEffort::fastest.
constexpr double kMinPredictedSaving = 0.2;

Epoch get_epoch(const Envelope& envelope) { return envelope.epoch; }
Epoch get_epoch(const StencilMessage& message) {
  return std::visit([](const auto& body) { return body.epoch; }, message);
}

ProtocolOptions build_protocol_options(const NodeOptions& options) {
  const MemoryBudget budget(options.memory_limit_bytes);
  ProtocolOptions protocol{.memory_limit_bytes = options.memory_limit_bytes,
                           .max_diff_log_bytes = budget.get_max_diff_log_bytes(),
                           .max_notice_count = budget.get_max_notice_count(),
                           .replication = options.restart.replication};
  protocol.worker_core_count = std::max(compute_host_share(options).cores_per_worker, 1U);
  protocol.has_unconfirmed_acquires = options.restart.has_unconfirmed_acquires;
  protocol.has_page_orders = options.has_page_orders();
  protocol.has_early_release = options.restart.has_early_release;
  constexpr unsigned kExclusivePagePeriod = 4;
  if (options.restart.has_exclusive_pages) protocol.exclusive_page_period = kExclusivePagePeriod;
  // Both ends of a transfer hold its window, which the memory budget does not include.
  constexpr uint64_t kCheckpointWindowDivisor = 256;
  protocol.urgent_checkpoint_window_part_count = static_cast<unsigned>(std::clamp<uint64_t>(
      options.memory_limit_bytes / kCheckpointWindowDivisor / protocol.checkpoint_part_size,
      protocol.checkpoint_window_part_count, protocol.urgent_checkpoint_window_part_count));
  constexpr uint64_t kInputWindowDivisor = 128;
  protocol.max_unacknowledged_input_bytes = std::min(
      protocol.max_unacknowledged_input_bytes, options.memory_limit_bytes / kInputWindowDivisor);
  if (options.diagnosis.is_checking_races) {
    protocol.is_checking_races = true;
    protocol.max_combined_page_count = 0;
    protocol.max_idle_lock_count = SIZE_MAX;
  }
  return protocol;
}

}  // namespace

template <class Message, class Handler>
void NodeRuntime::connect_service(Service service, Handler handle_message) {
  transport_.set_handler(service, [this, handle_message](Peer source, Bytes bytes) {
    // Replicas and diffs could exceed the memory limit until the store has recorded the job's end.
    if (has_job_failed_) return;
    has_received_event_ = true;
    try {
      auto message = decode_value<Message>(resume_point_.check_id(std::move(bytes)));
      // The refused copies could exceed the memory limit. The next epoch repeats what it needs.
      if (message && get_epoch(*message) <= refused_epoch_) return;
      if (message) return handle_message(source.node, std::move(*message));
      end_job(1, fmt::format("node {} sent a message that node {} cannot decode",
                             to_index(source.node), to_index(self_.node)));
    } catch (const ResumeError& error) {
      end_job(1, error.what());
    }
  });
}

NodeRuntime::NodeRuntime(const NodeOptions& options, const FileDescriptor& listener,
                         const std::shared_ptr<MembershipStore>& store, unsigned eviction_count,
                         NetworkFault network_fault, OutputForwarder& output, NodeMetrics& metrics,
                         Profiler& profiler, ResumePoint& resume_point, std::string& move_refusal,
                         DrainService& drains, uint64_t previous_job_id)
    : options_(options),
      output_(output),
      move_refusal_(move_refusal),
      eviction_count_(eviction_count),
      drains_(drains),
      metrics_(metrics),
      profiler_(profiler),
      share_(compute_host_share(options)),
      self_{options.node, generate_incarnation()},
      store_(count_background_threads(share_)),
      resume_point_(resume_point),
      snapshots_(io_context_, store_, resume_point,
                 {options.snapshots, options.node, options.base_address,
                  MemoryBudget(options.memory_limit_bytes).get_max_snapshot_bytes(), options.key,
                  options.addresses.size(), options.start_timeout, options.unavailable_timeout},
                 {[this] { request_snapshot(); },
                  [this](std::string part) {
                    processes_.get_exporter().handle_part_written(std::move(part));
                  },
                  [this](uint64_t barrier_count) {
                    if (OutputFiles* const files = output_.get_files()) files->clear_cuts();
                    processes_.begin_snapshot(barrier_count);
                  },
                  [this](const std::string& reason) { end_job(kStoppedJobStatus, reason); },
                  [this](uint64_t id) { store_.get_node_state().lineage_id = id; }}),
      membership_(
          io_context_, listener, store,
          {.transport = build_transport_options(options, self_.incarnation),
           .membership = {self_, options.layout, options.failure_timeout, options.start_timeout,
                          eviction_count, network_fault,
                          /*is_restarted=*/false, options.has_launch_failed,
                          /*has_finished_job=*/false,
                          /*is_resuming=*/options.can_replace_lost_job,
                          /*store_identity=*/0, previous_job_id, options.memory_limit_bytes},
           .hung_exit_timeout = options.unavailable_timeout,
           .set_lease_deadline =
               std::bind_front(&JournalOwnership::set_membership_deadline, journal_ownership_)},
          build_membership_handlers()),
      protocol_(options.node, build_protocol_options(options), *this, snapshots_.get_store(),
                &snapshots_, &replays_),
      workers_(io_context_, options, store_.get_descriptor(), output, metrics,
               build_worker_handlers()),
      status_(
          options.node, options.layout.replica_count, options.addresses,
          options.request_directories, std::chrono::milliseconds(options.diagnosis.long_wait_ms),
          profiler, transport_,
          {[this] { return get_node_status(); },
           [this](bool stops_job) { return request_snapshot(stops_job); },
           [this] { return options_.input ? options_.input->poll_stalled_offset() : std::nullopt; },
           [this](uint64_t offset) {
             if (options_.input) options_.input->unblock_source(offset);
           }}),
      stop_signals_(io_context_, options.node, workers_, store_.get_node_state().stop_scope,
                    build_stop_handlers()),
      tick_timer_(io_context_),
      outages_(options.node, options.unavailable_timeout, 5 * kTickInterval) {
  store_.get_node_state().delta_effort = DeltaEffort::smallest;
  store_.get_node_state().process_id = ::getpid();
  if (options.restart.mode == RestartMode::automatic) {
    directory_watcher_.emplace(options.restart.common_directories, store_.map_path_use_table(),
                               self_.incarnation);
    // A node that rejoins starts no rank for the first time.
    file_hasher_.emplace(
        options.restart.common_directories, options.request_directories,
        store_.map_path_use_table(),
        eviction_count == 0 ? options.start_timeout / 4 : std::chrono::milliseconds{});
    directory_watcher_->set_directory_hashes(file_hasher_->get_directory_hashes());
  }
  transport_.disable_automatic_flushes();
  connect_service<Envelope>(Service::protocol,
                            std::bind_front(&StencilService::receive_envelope, &stencils_));
  connect_service<StencilMessage>(Service::stencil,
                                  std::bind_front(&StencilService::handle_message, &stencils_));
  snapshots_.connect_peers(
      transport_, {[this](const auto& continuation) { protocol_.run_continuation(continuation); },
                   [this](const std::string& reason) { end_job(1, reason); },
                   std::bind_front(&ProcessResumer::prepare_processes, &processes_.get_resumer()),
                   [&state = store_.get_node_state()] { return find_termination(state); }});
  schedule_tick();
}

MembershipHandlers NodeRuntime::build_membership_handlers() {
  return {[this](const std::shared_ptr<const Configuration>& configuration) {
            snapshots_.prepare_epoch(*configuration,
                                     [=, this] { handle_configuration(configuration); });
          },
          [this](NetworkFault network_fault) {
            network_fault_ = network_fault;
            io_context_.stop();
          },
          std::bind_front(&NodeRuntime::end_node, this)};
}

StopSignalHandler::Handlers NodeRuntime::build_stop_handlers() {
  return {
      [this] { return configuration_ != nullptr; }, std::bind_front(&NodeRuntime::end_job, this),
      std::bind_front(&NodeRuntime::end_node, this), [this] { membership_.report_stop_signal(); },
      [this] { return membership_.is_job_stopping(); }};
}

void NodeRuntime::end_node(int exit_status, const std::string& reason) {
  // Another node may reach the timeout of the same outage first.
  if (reason.starts_with(kOutageReasonPrefix)) fencing_reason_ = reason;
  is_unverified_ = exit_status == kUnverifiedJobStatus;
  is_stopped_ = exit_status == kStoppedJobStatus;
  if (is_stopped_) snapshots_.record_stop(reason);
  result_ = {is_unverified_ ? 1 : is_stopped_ ? EX_TEMPFAIL : exit_status, reason};
  io_context_.stop();
}

WorkerSupervisor::Handlers NodeRuntime::build_worker_handlers() {
  return {[this](Rank rank, WorkerRequest request) { handle_request(rank, std::move(request)); },
          [this](Rank rank) {
            remove_worker(rank);
            exited_ranks_.insert(rank);
            processes_.get_exporter().handle_exit(rank);
            if (fencing_reason_) return;
            report_path_uses();
            protocol_.handle_worker_exit(rank);
          },
          [this](Rank rank) {
            remove_worker(rank);
            membership_.report_worker_failure(rank, protocol_.handle_worker_failure(rank));
          },
          [this](int exit_status, const std::string& reason) {
            if (fencing_reason_) return;
            has_program_failed_ |= !is_ending_ && !has_reported_loss_;
            end_job(exit_status, reason);
          },
          [this] { return memory_.is_pool_exceeded(); },
          [this](Rank rank, const CheckpointRequest& request, FileDescriptor file) {
            processes_.get_exporter().offer_checkpoint(rank, request, file);
            replays_.offer_checkpoint(rank, request, std::move(file));
          },
          [this](Rank rank, const std::string& reason) {
            remove_worker(rank);
            if (processes_.starts_from_image(rank))
              return end_job(1, fmt::format("--resume: rank {}: {}", to_index(rank), reason));
            protocol_.handle_replay_failure(rank, reason);
          },
          std::bind_front(&SharedPageStore::attach_worker, &store_),
          [this](Rank rank) { return protocol_.has_input_backlog(rank); },
          [this] { return BootClock::now() < store_.get_node_state().get_worker_deadline(); },
          [this] { return membership_.get_setup_time(); },
          std::bind_front(&NodeRuntime::undo_move, this),
          std::bind_front(&NodeProtocol::report_unverified_result, &protocol_),
          std::bind_front(&StatusService::report_wrapper_warning, &status_),
          std::bind_front(&ImageExporter::handle_cut, &processes_.get_exporter()),
          std::bind_front(&NodeProtocol::handle_replayed_pages, &protocol_),
          std::bind_front(&NodeProtocol::report_path_uses, &protocol_)};
}

// A trial restore cannot run the job's wrapper, which may have effects. The job evicts this node
// once its shards have all of their copies, and the rank's backup continues it. A rank that arrives
// after a failure is passed on too, but not for ever, because it may fail on every node.
bool NodeRuntime::undo_move(Rank rank, const std::string& reason) {
  const bool has_moved = configuration_->get_placement(to_shard(rank)).has_moved;
  constexpr unsigned kMaxEvictionCount = 3;
  const bool can_pass_on = !move_refusal_.empty() && eviction_count_ < kMaxEvictionCount;
  if ((!has_moved && !can_pass_on) || options_.layout.replica_count < 2) return false;
  move_refusal_ = fmt::format("rank {} failed to start on node {} ({})", to_index(rank),
                              to_index(self_.node), reason);
  spdlog::warn("{}; that node leaves, and joins again without ranks", move_refusal_);
  if (!failed_start_time_) failed_start_time_ = Clock::now();
  membership_.report_failed_start();
  return true;
}

void NodeRuntime::remove_worker(Rank rank) {
  setup_gate_.remove_worker(rank);
  profiler_.record_stop(rank);
  memory_.remove_worker(rank);
  replays_.remove_worker(rank);
  processes_.remove_worker(rank);
}

// The protocol may read a worker's view until it has recorded the exit.
void NodeRuntime::detach_exited_workers() {
  std::erase_if(exited_ranks_, [this](Rank rank) {
    const bool is_needed =
        configuration_->get_primary(to_shard(rank)) == self_.node &&
        protocol_.get_replica(to_shard(rank)).get_record().state == RankState::alive;
    if (!is_needed) store_.detach_worker(rank);
    return !is_needed;
  });
}

std::optional<NodeResult> NodeRuntime::run_event_loop() {
  const bool can_poll = share_.cores_per_node > share_.workers_per_node;
  while (io_context_.run_one() != 0) {
    finish_batch();
    for (auto deadline = Clock::now() + kPollTime; can_poll && Clock::now() < deadline;) {
      if (io_context_.poll_one() == 0) continue;
      finish_batch();
      deadline = Clock::now() + kPollTime;
    }
  }
  if (!result_ || result_->exit_status != 0) stop_signals_.end_node_if_signalled();
  if (!result_) workers_.update_fence(/*is_evicted=*/true);
  profiler_.stop_timelines();
  launcher_.end_processes();
  if (result_) {
    if (fencing_reason_) {
      report_outage_to_workers();
    } else if (is_stopped_) {
      // The workers of a stopped job continue in the next one, so their handlers must not run.
      workers_.kill_process_trees();
    } else {
      std::atomic<StopScope>& stop_scope = store_.get_node_state().stop_scope;
      if (stop_scope != StopScope::job)
        stop_scope = has_job_result() ? StopScope::job : StopScope::node;
      workers_.terminate_workers_and_wait(
          {TDM_ERROR_UNAVAILABLE, has_job_result() ? "the job has ended" : result_->reason});
    }
    if (configuration_ && !has_job_result())
      workers_.record_missing_protection(protocol_.get_rank_statuses());
    if (has_job_result() && (result_->exit_status == 0 || is_unverified_)) snapshots_.finish_job();
    result_->report = metrics_.build_report(protocol_.get_statistics());
    result_->report["node"] = to_index(self_.node);
    if (has_program_failed_ && has_job_result()) result_->report["program_error"] = true;
    if (is_stopped_) result_->report["stopped"] = true;
    if (const ResumePoint::GenerationId& id = resume_point_.get_id(); id.checksum != 0)
      result_->report["resume_checksums"] = std::set{id.checksum, id.newest_checksum};
    if (is_unverified_) result_->report["unverified"] = result_->reason;
    profiler_.extend_report(result_->report, protocol_.get_home_map());
    result_->report["counters"].update(stencil_runner_.build_counters());
    const TransportStatistics transport = membership_.get_transport_statistics();
    result_->report["counters"].update(
        {{"received_bytes", transport.received_bytes},
         {"received_message_count", transport.received_message_count},
         {"connection_count", transport.connection_count},
         {"rejected_connection_count", transport.rejected_connection_count}});
  }
  return std::move(result_);
}

bool NodeRuntime::request_snapshot(bool stops_job) {
  if (options_.snapshots.directory.empty()) return false;
  if (stops_job) snapshots_.request_stop();
  protocol_.request_snapshot();
  return true;
}

void NodeRuntime::handle_configuration(std::shared_ptr<const Configuration> configuration) {
  metrics_.record_epoch(*configuration);
  is_recovering_ = true;
  heap_trim_time_ =
      configuration->is_transitional() ? Clock::time_point::max() : Clock::now() + kHeapTrimDelay;
  configuration_ = configuration;
  status_.set_configuration(configuration);
  memory_.handle_configuration(*configuration);
  processes_.handle_configuration(*configuration);
  prepare_job_output(options_, output_, *configuration);
  try {
    snapshots_.handle_configuration(*configuration);
    stencils_.handle_configuration(configuration);
    protocol_.handle_configuration(std::move(configuration));
  } catch (const ResumeError& error) {
    // This node's recovery stays incomplete, so no worker of the job starts.
    end_job(1, error.what());
  }
}

void NodeRuntime::handle_request(Rank rank, WorkerRequest request) {
  has_received_event_ = true;
  profiler_.record_request(rank, request, Clock::now());
  if (const auto* initialize = std::get_if<InitializeRequest>(&request)) {
    const std::string error = initialize->needs_snapshot_image ? snapshots_.find_image_error() : "";
    if (!error.empty()) return end_job(1, error);
    membership_.report_worker_mode(initialize->is_restartable || initialize->takes_checkpoints,
                                   workers_.get_setup_time(rank));
    processes_.handle_initialization(*initialize);
    if (initialize->takes_checkpoints) replays_.add_worker(rank, workers_.has_replayed(rank));
  } else if (const auto* stage = std::get_if<StageRequest>(&request)) {
    staged_bytes_ += stage->diff.bytes.size();
  } else if (std::holds_alternative<AcquireRequest>(request) ||
             std::holds_alternative<CommitRequest>(request)) {
    adapt_delta_effort();
    stencils_.finish_stages(rank);
  }
  // Memory use is usually highest at the end, which periodic samples may miss.
  const auto* commit = std::get_if<CommitRequest>(&request);
  if (commit != nullptr && commit->kind == CommitKind::finalize &&
      !std::exchange(has_final_memory_sample_, true)) {
    sample_memory();
  }
  if (!std::holds_alternative<FetchRequest>(request) &&
      !std::holds_alternative<StageRequest>(request)) {
    report_path_uses();
  }
  if (const auto* commit = std::get_if<CommitRequest>(&request))
    memory_.record_contributions(commit->contributions);
  if (std::holds_alternative<CommitAuditRequest>(request)) memory_.reserve_audit_memory();
  if (std::holds_alternative<SetupEffectRequest>(request)) return setup_gate_.announce_effect(rank);
  protocol_.handle_request(rank, std::move(request));
}

void NodeRuntime::report_path_uses() {
  if (directory_watcher_) protocol_.report_path_uses(directory_watcher_->take_new_uses());
}

// The link is the bottleneck if what is still queued at the end of an interval takes longer to send
// than the interval took to encode.
void NodeRuntime::adapt_delta_effort() {
  const uint64_t staged_bytes = std::exchange(staged_bytes_, 0);
  const BulkLoad load = transport_.get_bulk_load();
  if (staged_bytes < 4 * kBlockSize || load.bytes_per_second == 0) return;
  const double backlog_seconds =
      static_cast<double>(load.backlog_bytes + stencils_.count_queued_bytes()) /
      load.bytes_per_second;
  const double encoding_seconds = static_cast<double>(staged_bytes) / kEncodedBytesPerSecond;
  const bool is_predicting = stencils_.get_saved_fraction() >= kMinPredictedSaving;
  if (!is_predicting && backlog_seconds > 2 * encoding_seconds) {
    store_.get_node_state().delta_effort = DeltaEffort::smallest;
  } else if (is_predicting || backlog_seconds < encoding_seconds) {
    store_.get_node_state().delta_effort = DeltaEffort::fastest;
  }
}

// Any other handler ends the batch, because one that polls is always ready.
void NodeRuntime::finish_batch() {
  const Clock::time_point deadline = Clock::now() + kMaxBatchDuration;
  while (std::exchange(has_received_event_, false) && Clock::now() < deadline) {
    io_context_.poll_one();
  }
  flush_batch();
}

void NodeRuntime::flush_batch() {
  record_progress();
  detach_exited_workers();
  if (const std::optional<std::string> reason = memory_.update_limits()) end_job(1, *reason);
  if (const std::optional<std::string> reason = memory_.take_copy_refusal()) {
    refused_epoch_ = configuration_->epoch;
    membership_.refuse_copies(*refused_epoch_, *reason);
  }
  protocol_.flush_messages();
  stencils_.flush_messages();
  transport_.flush_messages();
  workers_.resume_requests();
  store_.start_background_diffs();
  if (memory_.is_diff_backlog_excessive()) store_.finish_pending_diffs();
  if (!protocol_.is_running()) return;
  if (std::exchange(is_recovering_, false)) metrics_.record_recovery();
  if (barrier_count_ != protocol_.get_barrier_count()) {
    barrier_count_ = protocol_.get_barrier_count();
    store_.get_node_state().barrier_count = barrier_count_;
    metrics_.record_barrier(barrier_count_, protocol_.get_event_counts());
  }
}

void NodeRuntime::schedule_tick() {
  tick_timer_.expires_after(kTickInterval);
  tick_timer_.async_wait([this](std::error_code) {
    workers_.update_fence();
    if (const auto reason = journal_ownership_->check_leases()) end_job(1, *reason);
    watch_outage(Clock::now());
    if (failed_start_time_ && Clock::now() > *failed_start_time_ + options_.unavailable_timeout)
      end_job(1, move_refusal_ + ", and the job could not spare that node (--unavailable-timeout)");
    report_path_uses();
    if (const std::optional<Rank> rank = workers_.find_uninitialized_worker()) {
      end_job(1, fmt::format("rank {} has not called tdm_init_worker within {} s (--start-timeout)",
                             to_index(*rank), options_.start_timeout / 1000.0ms));
    }
    if (Clock::now() >= heap_trim_time_) {
      heap_trim_time_ = Clock::time_point::max();
      trim_process_heap();
    }
    release_idle_heap_pages();
    if (memory_.is_sample_due()) sample_memory();
    if (!membership_.get_outage_reason()) workers_.advance_time(kTickInterval);
    for (const Rank rank : replays_.take_stalled_ranks(configuration_.get())) {
      remove_worker(rank);
      const uint32_t incarnation = protocol_.handle_worker_failure(rank);
      membership_.report_worker_failure(rank, incarnation, /*must_relocate=*/true);
    }
    replays_.handle_tick(kTickInterval);
    processes_.get_resumer().advance_time(kTickInterval);
    store_.get_node_state().is_disk_hung = replays_.is_disk_hung();
    membership_.report_protection(!protocol_.has_unprotected_rank() &&
                                  !workers_.has_unrestartable_shell_command());
    membership_.report_load_cost(memory_.get_load_cost());
    if (const auto record = membership_.get_drain_view().record)
      memory_.compare_limit(record->memory_limit_bytes);
    serve_drains();
    status_.handle_tick(Clock::now(), barrier_count_, membership_.get_outage_reason().has_value());
    schedule_tick();
  });
}

void NodeRuntime::serve_drains() {
  DrainSnapshot& snapshot = snapshots_.get_drain_snapshot();
  const auto requests =
      drains_.handle_tick({membership_.get_drain_view(), memory_.get_load_cost(),
                           membership_.get_outage_reason().has_value(), snapshot.get_last_reply(),
                           membership_.get_store_fault()});
  drains_.query_snapshot(snapshot);
  if (requests) membership_.set_drain_requests(*requests);
  // Scripts and the launcher know this status as that of a machine that shuts down.
  if (drains_.is_exit_due())
    end_node(kSignalStatusOffset + SIGTERM,
             fmt::format("node {} has been drained", to_index(self_.node)));
}

void NodeRuntime::sample_memory() {
  if (memory_.has_excess_page_tables()) store_.remap_files();
  const uint64_t size_bytes = memory_.sample_memory();
  if (options_.diagnosis.is_measuring_memory) metrics_.record_memory(size_bytes);
}

nlohmann::json NodeRuntime::get_node_status() const {
  nlohmann::json status{{"barrier_count", protocol_.get_barrier_count()},
                        {"ranks", nlohmann::json::array()},
                        {"outage", nullptr},
                        {"last_snapshot", nullptr}};
  if (const auto reason = membership_.get_outage_reason()) status["outage"] = *reason;
  if (const auto fault = membership_.get_store_fault()) status["store_fault"] = *fault;
  if (!options_.snapshots.directory.empty()) {
    status["snapshot_directory"] = std::filesystem::absolute(options_.snapshots.directory);
    status["is_stop_requested"] = snapshots_.is_stop_requested();
  }
  if (const auto& outcome = snapshots_.get_last_outcome()) {
    status["last_snapshot"] = {{"barrier_count", outcome->barrier_count},
                               {"manifest_path", outcome->manifest_path},
                               {"error", outcome->error}};
  }
  if (!configuration_) return status;
  const std::map<Rank, pid_t> process_ids = workers_.get_process_ids();
  for (RankStatus& rank : protocol_.get_rank_statuses()) {
    if (rank.is_protected && workers_.is_in_shell_command(rank.rank)) {
      rank.is_protected = false;
      rank.unprotected_reason = "the program started a subprocess, which has not ended";
    }
    nlohmann::json& entry = status["ranks"].emplace_back(
        encode_rank_status(rank, profiler_.get_phase_duration(rank.rank, Clock::now()) / 1.0s));
    if (process_ids.contains(rank.rank)) entry["process_id"] = process_ids.at(rank.rank);
  }
  return status;
}

void NodeRuntime::watch_outage(Clock::time_point now) {
  outages_.advance_time(now);
  if (fencing_reason_) return;
  const std::optional<std::string> reason = membership_.get_outage_reason();
  if (!outages_.check_outage(reason, !configuration_)) return;
  fencing_reason_ = fmt::format("{} {} s (--unavailable-timeout): {}", kOutageReasonPrefix,
                                options_.unavailable_timeout / 1000.0ms, *reason);
  end_job(1, *fencing_reason_);
}

// A lease would not suffice: a later successor would find the writes of the error handlers.
void NodeRuntime::report_outage_to_workers() {
  if (membership_.is_end_final() || !workers_.may_have_successors()) {
    return workers_.refuse_requests_and_wait({TDM_ERROR_UNAVAILABLE, *fencing_reason_},
                                             kFencedExitTimeout);
  }
  spdlog::error(
      "node {} kills its workers instead of returning TDM_ERROR_UNAVAILABLE: it could not record "
      "the job's failure, so their ranks may continue on other nodes",
      to_index(self_.node));
}

void NodeRuntime::send_message(NodeId destination, Envelope envelope, bool is_bulk) {
  stencils_.send_envelope(destination, std::move(envelope), is_bulk);
}

void NodeRuntime::prepare_connection(NodeId destination) {
  transport_.connect_peer(get_peer(destination));
}

Peer NodeRuntime::get_peer(NodeId member_node) const {
  const std::vector<Member>& members = configuration_->members;
  const Member& member = *std::lower_bound(members.begin(), members.end(), Member{member_node, 0});
  return {member.node, member.incarnation};
}

void NodeRuntime::send_pieces(NodeId destination, Service service, TrafficClass traffic,
                              std::vector<Bytes> pieces, bool is_bulk) {
  resume_point_.append_id(pieces);
  size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  record_progress();
  metrics_.record_message(traffic, size);
  transport_.send_message(get_peer(destination), service, is_bulk ? Lane::bulk : Lane::control,
                          std::move(pieces));
}

void NodeRuntime::start_worker(Rank rank, const WorkerStart& start) {
  if (fencing_reason_ || is_ending_) return;
  memory_.add_worker(rank);
  const bool is_restart = configuration_->get_placement(to_shard(rank)).incarnation != 0;
  const auto start_replay = [=, this](const WorkerStart& replay_start, const ReplayFiles& files) {
    if (!fencing_reason_ && !is_ending_)
      workers_.start_worker(rank, is_restart, replay_start, files);
  };
  if (processes_.try_open_image(rank, start, start_replay)) return;
  if (!start.replay) return start_command(rank, is_restart, start);
  processes_.prepare_restart(rank, [=, this] {
    replays_.prepare_replay(*start.replay, std::bind_front(start_replay, start));
  });
}

void NodeRuntime::start_command(Rank rank, bool is_restart, WorkerStart start) {
  if (options_.restart.mode == RestartMode::phases)
    return workers_.start_worker(rank, is_restart, start);
  if (is_restart) spdlog::warn("rank {} starts again without a checkpoint", to_index(rank));
  if (!is_restart) first_ranks_.insert(rank);
  if (!is_restart && has_other_hosts(options_) && directory_watcher_)
    directory_watcher_->record_initial_states();
  if (can_announce_setup_effects(options_.command.front())) {
    const bool is_displaced = has_other_hosts(options_) && !first_ranks_.contains(rank);
    start.setup_trap = is_displaced ? SetupTrapMode::displaced : SetupTrapMode::effects;
    return workers_.start_worker(rank, is_restart, start);
  }
  setup_gate_.delay_start(rank, [=, this] {
    if (!fencing_reason_ && !is_ending_) workers_.start_worker(rank, is_restart, start);
  });
}

void NodeRuntime::kill_worker(Rank rank) {
  workers_.kill_worker(rank);
  exited_ranks_.erase(rank);
  store_.detach_worker(rank);
  remove_worker(rank);
}

void NodeRuntime::send_reply(Rank rank, WorkerReply reply) {
  if (std::holds_alternative<Acknowledged>(reply)) {
    if (setup_gate_.handle_acknowledgement(rank)) return;
    replays_.withdraw_checkpoint(rank);
  }
  const auto* granted = std::get_if<Granted>(&reply);
  has_reported_loss_ |= granted != nullptr && granted->status == TDM_ERROR_WORKER_LOST;
  if (granted != nullptr) memory_.record_results(granted->barrier_results);
  workers_.send_reply(rank, reply);
  processes_.get_exporter().record_reply(rank, reply);
  profiler_.record_reply(rank, reply, Clock::now());
}

void NodeRuntime::report_worker_failure(Rank rank, uint32_t incarnation) {
  membership_.report_worker_failure(rank, incarnation);
}

void NodeRuntime::report_unprotected_rank(Rank rank, const std::string& reason) {
  if (protocol_.get_replica(to_shard(rank)).get_record().mode == RankMode::plain)
    membership_.report_protection(false);
  replays_.handle_lost_protection(rank, reason);
#ifndef __SANITIZE_ADDRESS__
  // A sanitizer build of Tidemark protects no rank.
  if (options_.command.front() == get_trial_program())
    end_job(1,
            "the job would not survive a failure after all, because its ranks are not protected");
#endif
}

void NodeRuntime::report_diff_fallback(Rank rank, const std::string& reason) {
  spdlog::warn("rank {} is replicated by diffs: {}", to_index(rank), reason);
}

void NodeRuntime::report_failed_audit(Rank rank, const std::string& reason) {
  spdlog::warn("rank {} takes a checkpoint at each commit after a parallel region: {}",
               to_index(rank), reason);
}

void NodeRuntime::report_recall_timeout(Rank rank) {
  spdlog::warn(
      "rank {} continues from its checkpoint, because it has not committed while its exclusive "
      "pages were needed",
      to_index(rank));
}

void NodeRuntime::report_missed_replay(Rank /*rank*/, const std::string& description) {
  spdlog::warn("{}", description);
}

void NodeRuntime::report_unverified_result(const UnverifiedResult& result) {
  spdlog::error("{}", describe_result(result));
}

MoveRequirements NodeRuntime::get_move_requirements(Rank rank) {
  const LoadCost cost = memory_.get_load_cost();
  MoveRequirements requirements = workers_.get_move_requirements(rank);
  requirements.shard_bytes = cost.shard_bytes;
  requirements.rank_bytes = cost.rank_bytes;
  requirements.missing_bytes = cost.get_missing_bytes(memory_.get_load());
  return requirements;
}

std::string NodeRuntime::check_move_requirements(const MoveRequirements& requirements) {
  if (!move_refusal_.empty()) return move_refusal_;
  return find_unmet_requirement(
      requirements, options_.command.front(), memory_.get_load_cost().available_bytes,
      count_loads_after_moves(options_.layout, *configuration_)[to_index(self_.node)]);
}

void NodeRuntime::report_cancelled_move(const std::string& description) {
  spdlog::warn("{}", description);
}

void NodeRuntime::report_race(const std::string& description) {
  profiler_.record_race(description);
}

void NodeRuntime::report_copies_complete(Epoch epoch, bool can_move_ranks) {
  membership_.report_copies_complete(epoch, can_move_ranks, std::exchange(move_obstacle_, {}));
}

void NodeRuntime::end_job(int exit_status, const std::string& reason) {
  if (std::exchange(is_ending_, true)) return;
  has_job_failed_ = exit_status != 0 && exit_status != kUnverifiedJobStatus;
  membership_.end_job(exit_status, reason);
}

}  // namespace tidemark
