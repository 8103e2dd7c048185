#include "node/workers/worker_supervisor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <asio/post.hpp>
#include <csignal>
#include <set>
#include <thread>

#include "channel/setup_announcer.h"
#include "node/checkpoints/descriptor_reserve.h"
#include "node/workers/process_launcher.h"
#include "node/wrappers/command_processes.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// Workers have this long between SIGTERM and SIGKILL.
constexpr auto kGracePeriod = 5s;
// A machine that shuts down signals its processes in any order, and a worker's handler may exit
// with any status. The node waits this long for its own signal before such an exit ends the job.
constexpr auto kShutdownSignalDelay = 500ms;
constexpr auto kFilterPollInterval = 10ms;

}  // namespace

WorkerSupervisor::WorkerSupervisor(asio::io_context& io_context, const NodeOptions& options,
                                   int node_memory_descriptor, OutputForwarder& output,
                                   NodeMetrics& metrics, Handlers handlers)
    : io_context_(io_context),
      options_(options),
      node_memory_descriptor_(node_memory_descriptor),
      output_(output),
      metrics_(metrics),
      handlers_(std::move(handlers)) {}

void WorkerSupervisor::start_worker(Rank rank, bool is_restart, const WorkerStart& start,
                                    const ReplayFiles& files) {
  if (grace_deadline_) {
    has_interrupted_rank_ = true;
    return;
  }
  if (!files.error.empty()) return fail_replay(rank, files.error);
  WorkerSettings settings = build_worker_settings(options_, rank);
  settings.phase_outputs = start.stream_usage.phase_outputs;
  if (start.replay) {
    settings.replay = {start.replay->commit_count, /*is_detached=*/false, start.missing_pages,
                       files.log_size, start.replay->page_hashes};
  }
  if (start.snapshot_streams) {
    settings.replay->is_from_snapshot = true;
    settings.replay->has_consumed_input = start.snapshot_streams->input != 0;
  }
  try {
    check_descriptor_reserve();
    Worker worker{.start_time = std::chrono::steady_clock::now(), .is_restart = is_restart};
    worker.streams = std::make_unique<WorkerStreams>(
        io_context_, options_, output_, rank, start, std::bind_front(handlers_.on_error, 1),
        std::bind_front(handlers_.on_unverified_result, rank));
    worker.channel = std::make_unique<NodeChannel>(
        io_context_, settings, node_memory_descriptor_,
        [this, rank](WorkerRequest request) { receive_request(rank, std::move(request)); },
        std::bind_front(&WorkerSupervisor::handle_replay_report, this, rank));
    SubprocessOptions process{.command = options_.command};
    worker.slot_index = find_free_slot();
    add_worker_environment(process, options_, rank, worker.slot_index, start);
    const std::map<int, FileDescriptor> pipe_ends = worker.streams->take_worker_ends();
    for (const auto& [number, pipe_end] : pipe_ends) process.descriptors[number] = pipe_end.get();
    worker.streams->add_environment_entries(process.environment);
    // The rank's previous process can no longer write, but keeps its file locks while it is
    // stopped.
    if (is_restart) process.environment.emplace_back("HDF5_USE_FILE_LOCKING=FALSE");
    worker.wrapper = create_wrapper_monitor(rank, start);
    const std::vector<FileDescriptor> wrapper_ends =
        worker.wrapper->prepare_process(process, files.checkpoint.get());
    add_output_trace(process, options_, start);
    if (start.replay) {
      add_replay_files(process, files);
      worker.has_replayed = true;
      worker.watchdog.emplace(options_.start_timeout, files.longest_input_gap,
                              handlers_.get_setup_time().value_or(0s));
    }
    process.environment.push_back(
        fmt::format("{}={}", kSetupTrapVariable, to_index(start.setup_trap)));
    worker.process = std::make_unique<WorkerProcess>(
        io_context_, process, *worker.channel,
        [this, rank](int wait_status) { handle_exit(rank, wait_status); });
    worker.channel->close_worker_descriptors();
    if (is_restart || start.replay) {
      worker.storage_waits.emplace(worker.process->get_process_id(), options_.start_timeout,
                                   options_.unavailable_timeout);
    }
    workers_[rank] = std::move(worker);
    asio::post(io_context_, [this, rank] { replicate_setup_usage(rank); });
  } catch (const std::system_error& error) {
    handlers_.on_error(127, fmt::format("rank {}: {}", to_index(rank), error.what()));
  }
}

void WorkerSupervisor::replicate_setup_usage(Rank rank) {
  const auto worker = workers_.find(rank);
  if (worker == workers_.end() || worker->second.is_initialized) return;
  if (const auto usage = worker->second.streams->take_changed_usage())
    handlers_.on_request(rank, StreamUsageRequest{*usage});
}

std::unique_ptr<WrapperMonitor> WorkerSupervisor::create_wrapper_monitor(Rank rank,
                                                                         const WorkerStart& start) {
  return std::make_unique<WrapperMonitor>(
      io_context_, rank, options_.restart, start,
      WrapperMonitor::Handlers{[this, rank] { handle_deferred_events(rank); },
                               std::bind_front(handlers_.on_unverified_result, rank),
                               handlers_.on_wrapper_warning});
}

uint32_t WorkerSupervisor::find_free_slot() const {
  std::set<uint32_t> used_indices;
  for (const auto& [rank, worker] : workers_) used_indices.insert(worker.slot_index);
  uint32_t index = 0;
  while (used_indices.contains(index)) ++index;
  return index;
}

void WorkerSupervisor::receive_request(Rank rank, WorkerRequest request) {
  Worker& worker = workers_.at(rank);
  if (worker.is_exit_deferred) return;
  if (worker.deferred_requests.empty() && prepare_request(worker, request))
    return handle_request(rank, std::move(request));
  worker.deferred_requests.push_back(std::move(request));
  worker.channel->pause_requests();
}

bool WorkerSupervisor::prepare_request(Worker& worker, const WorkerRequest& request) {
  // The query is a system call.
  const pid_t program_id = std::holds_alternative<InitializeRequest>(request)
                               ? worker.channel->get_connected_process().process_id
                               : 0;
  return worker.wrapper->prepare_request(request, worker.process->get_process_id(), program_id) &&
         (!requires_delivery(request) || check_delivery(worker, &request));
}

// A receiver removes the repetitions of a replay. The nodes' copy omits what the log has.
bool WorkerSupervisor::requires_delivery(const WorkerRequest& request) const {
  return std::holds_alternative<CheckpointRequest>(request) ||
         (options_.restart.mode == RestartMode::phases &&
          std::holds_alternative<CommitRequest>(request)) ||
         (!options_.send_stream_text && options_.is_copying_output &&
          std::holds_alternative<InputLogRequest>(request));
}

bool WorkerSupervisor::check_delivery(Worker& worker, const WorkerRequest* request) {
  // A replay repeats the output since its checkpoint, so the files need not have it yet.
  const bool needs_storage = !std::get_if<InputLogRequest>(request);
  if (!worker.awaited_offsets) worker.awaited_offsets = worker.streams->get_offsets();
  // The workers' handlers of SIGTERM must not wait for a blocked output.
  const auto is_delivered = [&] {
    const StreamOffsets& offsets = *worker.awaited_offsets;
    return grace_deadline_ ||
           ((!needs_storage || worker.streams->is_stored(offsets)) &&
            worker.streams->is_delivered(offsets) &&
            (!worker.is_exit_deferred || worker.streams->is_output_finished(offsets)));
  };
  if (!is_delivered()) {
    watch_deliveries();
    // A delivery may have preceded the listener.
    if (!is_delivered()) return false;
  }
  worker.awaited_offsets.reset();
  return true;
}

void WorkerSupervisor::advance_cut(Rank rank) {
  Worker& worker = workers_.at(rank);
  if (!worker.streams->is_cut()) {
    if (worker.wrapper->is_busy() || !check_delivery(worker, nullptr)) return;
    worker.streams->begin_cut();
  }
  watch_deliveries();
  const std::optional<StreamOffsets> offsets = worker.streams->find_cut_offsets();
  if (!offsets && !grace_deadline_) return;
  const SnapshotCut cut = std::exchange(worker.deferred_cut, std::nullopt).value();
  // The output may be incomplete, so the snapshot ends with this node or the job.
  if (grace_deadline_) return send_reply(rank, Acknowledged{});
  worker.streams->check_output();
  handlers_.on_snapshot_cut(rank, cut, offsets.value());
}

void WorkerSupervisor::watch_deliveries() {
  output_.get_deliveries().set_listener(
      [this] { asio::post(io_context_, [this] { handle_deliveries(); }); });
}

void WorkerSupervisor::handle_deliveries() {
  std::vector<Rank> ranks;
  for (const auto& [rank, worker] : workers_) {
    if (worker.awaited_offsets || worker.deferred_cut) ranks.push_back(rank);
  }
  for (const Rank rank : ranks) handle_deferred_events(rank);
}

void WorkerSupervisor::handle_deferred_events(Rank rank) {
  // A handler may remove any worker.
  while (workers_.contains(rank)) {
    Worker& worker = workers_.at(rank);
    if (worker.is_exit_deferred) {
      if (!check_delivery(worker, nullptr) || worker.streams->has_read_other_input()) return;
      const std::optional<StreamUsage> usage = worker.streams->record_exit();
      workers_.erase(rank);
      if (usage) handlers_.on_request(rank, StreamUsageRequest{*usage});
      return handlers_.on_exit(rank);
    }
    auto& requests = worker.deferred_requests;
    if (requests.empty() && worker.deferred_cut) return advance_cut(rank);
    if (requests.empty() || !prepare_request(worker, requests.front())) return;
    WorkerRequest request = std::move(requests.front());
    requests.pop_front();
    handle_request(rank, std::move(request));
  }
}

void WorkerSupervisor::handle_request(Rank rank, WorkerRequest request) {
  if (idle_poller_.has_threads() &&
      (options_.polling_policy == PollingPolicy::always ||
       steal_monitor_.has_high_steal_time(std::chrono::steady_clock::now()))) {
    idle_poller_.record_request();
  }
  WorkerStreams& streams = *workers_.at(rank).streams;
  if (streams.has_read_other_input()) return;
  if (const auto usage = streams.record_request(request))
    handlers_.on_request(rank, StreamUsageRequest{*usage});
  if (const auto* initialization = std::get_if<InitializeRequest>(&request)) {
    Worker& worker = workers_.at(rank);
    worker.may_have_successor = initialization->is_restartable || initialization->takes_checkpoints;
    worker.is_restartable = initialization->is_restartable;
    worker.is_initialized = true;
    for (const auto& [path, hash] : initialization->code_hashes) worker.code_paths.push_back(path);
    if (FileDescriptor view = worker.channel->take_view_file(); view.get() >= 0) {
      handlers_.on_view_file(rank, std::move(view));
    }
    if (get_program_id(rank) == worker.process->get_process_id())
      streams.close_unused_program_pipes();
    worker.watchdog.reset();
    worker.storage_waits.reset();
    if (worker.is_restart) {
      metrics_.record_restart(rank, std::chrono::steady_clock::now() - worker.start_time);
    }
  }
  if (auto* commit = std::get_if<CommitRequest>(&request)) {
    Worker& worker = workers_.at(rank);
    if (commit_refusal_ && (!refuses_only_finalization_ || commit->kind == CommitKind::finalize)) {
      return worker.refuse_requests(*commit_refusal_);
    }
    worker.is_finalized |= commit->kind == CommitKind::finalize;
    // A wrapper may run for any time after its program, and a restart would run it again.
    commit->can_wait_at_exit =
        commit->can_wait_at_exit &&
        worker.channel->get_connected_process().process_id == worker.process->get_process_id();
  }
  if (std::holds_alternative<OutputRequest>(request) ||
      std::holds_alternative<FileLockRequest>(request) ||
      std::holds_alternative<UnprotectRequest>(request)) {
    workers_.at(rank).output_request_time = std::chrono::steady_clock::now();
  }
  if (std::holds_alternative<InputLogRequest>(request) && handlers_.has_input_backlog(rank)) {
    workers_.at(rank).channel->pause_requests();
  }
  // A launcher knows itself what has been printed.
  if (auto* input = std::get_if<InputLogRequest>(&request);
      input != nullptr && !options_.send_stream_text) {
    const StreamOffsets offsets = workers_.at(rank).streams->get_delivered_offsets();
    input->streams = {input->streams.input, offsets.output, offsets.error};
  }
  if (auto* checkpoint = std::get_if<CheckpointRequest>(&request)) {
    Worker& worker = workers_.at(rank);
    checkpoint->streams = worker.streams->record_checkpoint();
    checkpoint->streams.wrapper = worker.wrapper->record_checkpoint();
    handlers_.on_checkpoint(rank, *checkpoint, worker.channel->take_checkpoint_file());
  }
  handlers_.on_request(rank, std::move(request));
}

void WorkerSupervisor::handle_replay_report(Rank rank, const ReplayReport& report) {
  Worker& worker = workers_.at(rank);
  if (const auto* failed = std::get_if<ReplayFailed>(&report))
    return fail_replay(rank, failed->reason);
  if (const auto* output = std::get_if<HostLocalOutput>(&report)) {
    worker.local_output_path = output->path;
    warn_of_local_file(rank, output->path);
  }
  if (const auto* outputs = std::get_if<PhaseOutputReport>(&report))
    return worker.streams->set_phase_outputs(outputs->outputs);
  if (const auto* outputs = std::get_if<LocalOutputReport>(&report)) {
    worker.streams->set_sample_output(outputs->sample);
    std::vector<PathUse> uses;
    uses.reserve(outputs->uses.size());
    for (const OutputUse& use : outputs->uses)
      uses.push_back({.key = use.key, .kind = use.kind, .rank = rank, .path = use.path});
    return handlers_.on_path_uses(uses);
  }
  if (const auto* dependency = std::get_if<HostDependency>(&report)) {
    worker.host_dependency = dependency->reason;
    // The ranks usually have one working directory.
    if (rank == Rank{0} && has_other_hosts(options_) && !dependency->directory_warning.empty()) {
      spdlog::warn(
          "a rank that restarts on another host cannot use its working directory exactly: it {}",
          dependency->directory_warning);
    }
  }
  if (const auto* cut = std::get_if<SnapshotCut>(&report)) {
    // The offsets must include what tee has not passed on yet.
    worker.deferred_cut = *cut;
    if (!cut->view_size_bytes) worker.wrapper->measure_tee_output([](auto) {});
    return handle_deferred_events(rank);
  }
  if (std::holds_alternative<ShellCommandStarted>(report)) return worker.begin_shell_command();
  if (std::holds_alternative<ShellCommandEnded>(report)) return worker.end_shell_command();
  if (worker.watchdog) worker.watchdog->record_progress();
  if (worker.storage_waits) worker.storage_waits->record_progress();
  if (const auto* replayed = std::get_if<ReplayedPages>(&report))
    worker.replayed_pages.push_back(replayed->image);
  if (std::holds_alternative<ReplayFinished>(report))
    return handlers_.on_replayed_pages(rank, std::exchange(worker.replayed_pages, {}));
  if (!std::holds_alternative<ReplayStarted>(report)) return;
  try {
    worker.wrapper->start_repetition();
    worker.streams->start_repetition();
  } catch (const std::system_error& error) {
    return fail_replay(rank, error.what());
  }
  worker.channel->send_reply(Acknowledged{});
}

void WorkerSupervisor::Worker::begin_shell_command() {
  wrapper->measure_tee_output([this](std::optional<uint64_t> tee_offset) {
    shell_command_offsets = streams->get_offsets();
    shell_command_tee_offset = tee_offset;
    channel->send_reply(Committed{});
  });
}

void WorkerSupervisor::Worker::end_shell_command() {
  wrapper->measure_tee_output([this](std::optional<uint64_t> tee_offset) {
    const auto offsets = std::exchange(shell_command_offsets, std::nullopt);
    const bool is_tee_unused = tee_offset && tee_offset == shell_command_tee_offset;
    const bool is_silent =
        offsets && streams->are_unused_since(*offsets, channel->get_connected_process().process_id,
                                             is_tee_unused ? wrapper->get_tee_input_name() : "");
    channel->send_reply(Committed{.is_checkpoint_due = !is_silent});
  });
}

void WorkerSupervisor::warn_of_local_file(Rank rank, const std::string& path) {
  if (!has_other_hosts(options_) || std::exchange(has_warned_of_local_file_, true)) return;
  spdlog::warn(
      "rank {} writes {} on a local file system, so the file will not survive the loss of this "
      "host, and a rank that has it open cannot continue elsewhere",
      to_index(rank), path);
}

bool WorkerSupervisor::try_undo_move(Rank rank, const std::string& reason) {
  if (workers_.contains(rank) && workers_.at(rank).is_initialized) return false;
  if (grace_deadline_ || !handlers_.undo_move(rank, reason)) return false;
  workers_.erase(rank);
  return true;
}

void WorkerSupervisor::fail_replay(Rank rank, const std::string& reason) {
  if (try_undo_move(rank, reason)) return;
  workers_.erase(rank);
  handlers_.on_replay_failure(rank, "its replay failed: " + reason);
}

void WorkerSupervisor::advance_time(ReplayWatchdog::Duration tick) {
  replicate_setup_usage(Rank{0});
  for (auto& [rank, worker] : workers_) {
    const auto counted_time =
        worker.storage_waits ? tick - worker.storage_waits->advance_time(tick) : tick;
    worker.running_time += counted_time;
    worker.streams->check_output();
    worker.wrapper->check_streams();
    if (worker.streams->has_read_other_input()) return;
    if (worker.is_finalized) worker.process->detect_blocked_exit();
    if (worker.is_finalized && worker.wrapper->is_only_waiting())
      worker.process->detect_blocked_program(worker.channel->get_connected_process().process_id);
    if (!worker.watchdog) continue;
    if (const auto reason = worker.watchdog->advance_time(counted_time))
      return fail_replay(Rank{rank}, *reason);
  }
}

void WorkerSupervisor::handle_exit(Rank rank, int wait_status) {
  Worker& worker = workers_.at(rank);
  const ConnectedProcess program = worker.channel->get_connected_process();
  const bool is_wrapped =
      program.process_id != 0 && program.process_id != worker.process->get_process_id();
  if (is_wrapped && !grace_deadline_ && program.wait_status.value_or(SIGTERM) == SIGTERM)
    worker.wrapper->record_kill(wait_status);
  // A rank that has not finalized cannot succeed, and the program's own status tells why.
  if (is_wrapped && wait_status == 0 && !worker.is_finalized) {
    wait_status = program.wait_status.value_or(0);
  }
  if (program.wait_status == W_EXITCODE(0, SIGTERM)) wait_status = *program.wait_status;
  // The program's handlers were not restored yet, so another attempt can succeed.
  if (worker.has_replayed && program.process_id == 0 &&
      has_ended_by_blockable_signal(wait_status)) {
    wait_status = W_EXITCODE(0, SIGKILL);
  }
  const WorkerExit exit =
      classify_worker_exit(rank, wait_status, is_wrapped && !program.wait_status);
  const bool has_succeeded = exit.kind == WorkerExit::Kind::succeeded;
  worker.wait_status = wait_status;
  // The node would exceed its memory limit while it waits for a signal.
  const bool is_out_of_memory = !has_succeeded && handlers_.is_memory_exhausted();
  if (exit.kind == WorkerExit::Kind::killed || is_out_of_memory ||
      (has_succeeded &&
       (worker.is_finalized || (!worker.is_initialized && !worker.has_replayed)))) {
    return report_exit(rank, exit);
  }
  schedule_exit_report(rank, exit, kShutdownSignalDelay);
}

void WorkerSupervisor::schedule_exit_report(Rank rank, const WorkerExit& exit,
                                            std::chrono::milliseconds delay) {
  Worker& worker = workers_.at(rank);
  worker.exit_timer = std::make_shared<asio::steady_timer>(io_context_, delay);
  worker.exit_timer->async_wait(
      [this, rank, exit, timer = std::weak_ptr(worker.exit_timer)](std::error_code) {
        if (!timer.expired()) report_exit(rank, exit);
      });
}

void WorkerSupervisor::report_exit(Rank rank, const WorkerExit& exit) {
  const bool has_succeeded = exit.kind == WorkerExit::Kind::succeeded;
  // SIGTERM may have ended a handler, a wrapper or a filter early, and still with status 0.
  if (grace_deadline_) {
    // The channel stays open for a program that outlives its wrapper.
    has_interrupted_rank_ = true;
    return;
  }
  if (const Worker& worker = workers_.at(rank);
      worker.watchdog && exit.kind != WorkerExit::Kind::killed) {
    return fail_replay(rank, "its process " + describe_wait_status(worker.wait_status));
  }
  if (has_succeeded) {
    Worker& worker = workers_.at(rank);
    if (!worker.wrapper->prepare_exit()) {
      return schedule_exit_report(rank, exit, kFilterPollInterval);
    }
    worker.deferred_requests.clear();
    worker.is_exit_deferred = true;
    worker.awaited_offsets = worker.streams->finish_output();
    return handle_deferred_events(rank);
  }
  if (exit.kind != WorkerExit::Kind::killed && try_undo_move(rank, exit.reason)) return;
  workers_.erase(rank);
  if (exit.kind == WorkerExit::Kind::killed) return handlers_.on_failure(rank);
  handlers_.on_error(exit.exit_status, exit.reason);
}

void WorkerSupervisor::update_fence(bool is_evicted) {
  const bool has_lease = !is_evicted && handlers_.has_lease();
  const auto now = std::chrono::steady_clock::now();
  const auto previous_time = std::exchange(fence_time_, now);
  const auto has_stalled_output = [&](const auto& entry) {
    return entry.second.output_request_time < previous_time;
  };
  if (grace_deadline_ && (!has_lease || std::ranges::any_of(workers_, has_stalled_output))) {
    stalled_grace_time_ += now - previous_time;
  }
  if (has_lease) {
    unfenced_ranks_.clear();
    return fence_.resume_processes();
  }
  // A successor starts no earlier than half a failure timeout after the last renewal of the lease.
  const bool has_woken = now - previous_time >= options_.failure_timeout.value_or(1s) / 2;
  std::vector<pid_t> process_ids;
  for (const auto& [rank, worker] : workers_) {
    if (!worker.may_have_successor || worker.process->has_exited()) continue;
    process_ids.push_back(worker.process->get_process_id());
    if (has_woken && has_descendants(worker.channel->get_connected_process().process_id))
      unfenced_ranks_.insert(rank);
  }
  fence_.stop_processes(std::move(process_ids));
}

void WorkerSupervisor::record_missing_protection(const std::vector<RankStatus>& statuses) {
  for (const RankStatus& status : statuses) {
    // The setup or the replay of a starting rank runs again.
    if (status.is_protected || status.activity == RankActivity::starting) continue;
    if (workers_.contains(status.rank))
      workers_.at(status.rank).streams->record_missing_protection();
  }
}

std::vector<pid_t> WorkerSupervisor::list_running_process_ids() {
  std::vector<pid_t> process_ids;
  for (const auto& [rank, worker] : workers_) {
    if (!worker.process->has_exited()) process_ids.push_back(worker.process->get_process_id());
  }
  return process_ids;
}

void WorkerSupervisor::terminate_workers() {
  if (grace_deadline_) return;
  grace_deadline_ = std::chrono::steady_clock::now() + kGracePeriod;
  signal_process_trees(list_running_process_ids(), SIGTERM);
  asio::post(io_context_, [this] { handle_deliveries(); });
}

void WorkerSupervisor::terminate_workers_and_wait(const Refused& refusal) {
  terminate_workers();
  refuse_requests(refusal);
  *grace_deadline_ +=
      std::min<std::chrono::steady_clock::duration>(stalled_grace_time_, kGracePeriod);
  const auto may_have_successor = [](const auto& entry) { return entry.second.may_have_successor; };
  while (has_running_processes() && !is_grace_period_over()) {
    update_fence();
    // Nothing renews the lease of a node that has ended.
    if (!handlers_.has_lease() && std::ranges::all_of(workers_, may_have_successor)) return;
    std::this_thread::sleep_for(5ms);
  }
}

void WorkerSupervisor::refuse_requests_and_wait(const Refused& refusal,
                                                std::chrono::milliseconds timeout) {
  update_fence();
  refuse_requests(refusal);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (has_running_processes() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(5ms);
}

bool WorkerSupervisor::may_have_successors() const {
  return std::ranges::any_of(workers_,
                             [](const auto& entry) { return entry.second.may_have_successor; });
}

bool WorkerSupervisor::is_grace_period_over() const {
  return grace_deadline_ && std::chrono::steady_clock::now() >= *grace_deadline_;
}

bool WorkerSupervisor::has_running_processes() {
  return std::any_of(workers_.begin(), workers_.end(), [](const auto& entry) {
    return !entry.second.process->has_exited() || !entry.second.channel->is_closed();
  });
}

void WorkerSupervisor::send_reply(Rank rank, const WorkerReply& reply) {
  const auto worker = workers_.find(rank);
  if (worker == workers_.end()) return;
  if (std::holds_alternative<Acknowledged>(reply)) {
    worker->second.output_request_time = kNever;
    worker->second.streams->end_cut();
  }
  // A replay that ends in tdm_finalize_worker does not repeat its commit.
  const auto* initialized = std::get_if<Initialized>(&reply);
  if (initialized != nullptr && worker->second.has_replayed) {
    worker->second.is_finalized = initialized->is_finalized;
  }
  worker->second.channel->send_reply(reply);
}

void WorkerSupervisor::resume_requests() {
  for (const auto& [rank, worker] : workers_) {
    if (worker.channel->is_paused() && worker.deferred_requests.empty() &&
        !handlers_.has_input_backlog(rank)) {
      worker.channel->resume_requests();
    }
  }
}

void WorkerSupervisor::refuse_requests(const Refused& refusal) {
  for (auto& [rank, worker] : workers_) worker.refuse_requests(refusal);
}

std::optional<Rank> WorkerSupervisor::find_uninitialized_worker() const {
  const std::optional<std::chrono::seconds> setup_time = handlers_.get_setup_time();
  if (!setup_time) return std::nullopt;
  const auto timeout = options_.start_timeout + ReplayWatchdog::kMaxSlowdown * *setup_time;
  for (const auto& [rank, worker] : workers_) {
    const auto is_overdue = [&, &worker = worker] {
      return worker.running_time > timeout + worker.trace_delay;
    };
    if (worker.is_initialized || worker.has_replayed || worker.is_exit_deferred || !is_overdue())
      continue;
    // A traced process waits several times as long as its tracer computes. The bound ends an
    // endless loop of system calls.
    constexpr int kDelayPerTracerTime = 16;
    constexpr int kMaxTraceSlowdown = 64;
    worker.trace_delay = std::min<std::chrono::milliseconds>(
        kDelayPerTracerTime * read_tracer_time(worker.process->get_process_id()),
        kMaxTraceSlowdown * timeout);
    if (is_overdue()) return rank;
  }
  return std::nullopt;
}

std::chrono::seconds WorkerSupervisor::get_setup_time(Rank rank) const {
  const Worker& worker = workers_.at(rank);
  return worker.is_restart ? 0s : std::chrono::floor<std::chrono::seconds>(worker.running_time);
}

MoveRequirements WorkerSupervisor::get_move_requirements(Rank rank) const {
  MoveRequirements requirements{.paths = select_regular_files(options_.command)};
  if (!workers_.contains(rank)) return requirements;
  const Worker& worker = workers_.at(rank);
  std::ranges::copy(
      select_regular_files(list_code_paths(worker.channel->get_connected_process().process_id)),
      std::back_inserter(requirements.paths));
  requirements.host_dependency = worker.host_dependency;
  requirements.root_directory_id = identify_parent_directory("/");
  requirements.local_path = worker.local_output_path;
  requirements.local_directory_id = identify_parent_directory(worker.local_output_path);
  const auto start_time =
      std::chrono::system_clock::now() - (std::chrono::steady_clock::now() - worker.start_time);
  if (const auto path = find_changed_file(worker.code_paths, start_time)) {
    requirements.start_error = fmt::format("{} has changed since the rank's start", *path);
  }
  if (!worker.streams->can_move_output()) {
    requirements.restart_error = "it has printed, and the nodes share no --run-directory";
  }
  if (worker.streams->has_open_own_input())
    requirements.restart_error = "it reads the standard input of this node, which has not ended";
  if (worker.streams->has_unreplicated_input()) {
    requirements.start_error = "it could not read its standard input again";
  }
  if (std::string obstacle = worker.wrapper->get_move_obstacle(); !obstacle.empty())
    requirements.restart_error = std::move(obstacle);
  return requirements;
}

std::map<Rank, pid_t> WorkerSupervisor::get_process_ids() const {
  std::map<Rank, pid_t> process_ids;
  for (const auto& [rank, worker] : workers_) {
    process_ids[rank] = worker.process->get_process_id();
  }
  return process_ids;
}

}  // namespace tidemark
