#include "cli/launch/delegate.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <deque>

#include "cli/launch/node_log.h"
#include "cli/launch/node_startup.h"
#include "cli/launch/terminal.h"
#include "common/files.h"

namespace tidemark {
namespace {

// After a silence, the launcher counts as reachable once its input has spanned this period.
constexpr std::chrono::seconds kReconnectionPeriod{2};
// An agent pauses its node's output at this size, because a checkpoint waits for all of it.
constexpr size_t kMaxUnacknowledgedSize = size_t{1} << 20;

void raise_stack_limit(rlim_t size_bytes) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_STACK, &limit), "getrlimit");
  if (size_bytes > limit.rlim_max) {
    spdlog::warn("ulimit -Hs on {} is {} KiB, which is below the launcher's ulimit -s",
                 get_host_name(), limit.rlim_max >> 10);
  }
  limit.rlim_cur = std::clamp(size_bytes, limit.rlim_cur, limit.rlim_max);
  check_system_call(::setrlimit(RLIMIT_STACK, &limit), "setrlimit");
}

// The standard streams stay open, so that no other file gets their numbers.
FileDescriptor duplicate_descriptor(int descriptor) {
  return FileDescriptor(check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "fcntl"));
}

class Delegate {
 public:
  Delegate(DelegateKind kind, LaunchOptions options, std::vector<NodeId> nodes)
      : is_agent_(kind == DelegateKind::agent),
        options_(std::move(options)),
        node_ids_(std::move(nodes)) {}

  void supervise_nodes() {
    loop_.run_until([this] { return is_done(); });
    if (nodes_ && !has_launcher_died_ && is_launcher_lost()) log_unacknowledged_events();
  }

 private:
  bool is_launcher_lost() const {
    return is_detached_ || (is_agent_ && Clock::now() > last_input_time_ + kSilenceTimeout);
  }

  // Until the job ends, a delegate whose nodes have died waits for restart requests.
  bool is_done() const {
    if (has_launcher_died_) return true;
    if (!nodes_) return is_finishing_;
    return nodes_->is_empty() &&
           (is_launcher_lost() || (is_finishing_ && events_.get_queued_size() == 0));
  }

  // A relay leaves the reaction to a shutdown to the supervisor, which is on the same machine.
  void handle_signal(int number) {
    if (!is_agent_) return;
    if (nodes_) nodes_->send_command(create_signal_command(ControlKind::signal_node, number));
    is_finishing_ = true;
  }

  void read_commands(std::string_view bytes) {
    if (has_launcher_died_) return;
    if (bytes.empty()) {
      // If ssh has given up during an outage, its host retransmits the last heartbeats together
      // with the end of the connection when the network returns.
      has_launcher_died_ =
          !nodes_ || (!is_launcher_lost() && last_input_time_ >= reconnection_time_);
      is_detached_ = !has_launcher_died_;
      return;
    }
    if (is_launcher_lost()) reconnection_time_ = Clock::now() + kReconnectionPeriod;
    last_input_time_ = Clock::now();
    decoder_.append_bytes(bytes);
    while (const auto command = decoder_.take_message()) execute_command(*command);
  }

  void execute_command(const ControlMessage& command) {
    if (command.kind == ControlKind::add_argument) return options_.command.push_back(command.text);
    if (command.kind == ControlKind::set_variable)
      return options_.variables.push_back(command.text);
    if (command.kind == ControlKind::raise_stack_limit) {
      return raise_stack_limit(std::stoull(command.text));
    }
    if (command.kind == ControlKind::start_job) return start_nodes(decode_job(command.text));
    if (command.kind == ControlKind::detach_job && is_agent_) {
      is_detached_ = true;
      return send_event({ControlKind::detached, node_ids_.front()});
    }
    if (command.kind == ControlKind::abort_job) {
      has_launcher_died_ = !is_detached_;
      return;
    }
    if (command.kind == ControlKind::acknowledge_stream) remove_acknowledged_event(command);
    if (command.kind == ControlKind::add_input) requested_input_offset_.reset();
    is_finishing_ |= command.kind == ControlKind::finish_job;
    if (nodes_ && command.kind != ControlKind::heartbeat) nodes_->send_command(command);
  }

  void start_nodes(JobDescription job) {
    if (!job.run_directory.empty()) std::filesystem::create_directories(job.run_directory);
    reserve_job_signals(job);
    options_.job = std::move(job);
    nodes_ = start_node_group(loop_.get_io_context(), options_, node_ids_,
                              [this](const ControlMessage& event) { forward_event(event); });
    if (is_agent_) send_event({ControlKind::started, node_ids_.front()});
  }

  void handle_tick() {
    if (!nodes_) return;
    nodes_->check_processes();
    for (const NodeId node : node_ids_) report_activity(node, nodes_->is_node_active(node));
    if (is_launcher_lost()) {
      log_unacknowledged_events();
      if (const std::optional<uint64_t> offset = std::exchange(requested_input_offset_, {})) {
        nodes_->send_command(
            create_input_command(node_ids_.front(), {*offset, {}, "the launcher is unreachable"}));
      }
    }
    apply_back_pressure();
    if (events_.get_queued_size() == 0 && Clock::now() >= next_heartbeat_time_) {
      send_event({ControlKind::heartbeat});
      next_heartbeat_time_ = Clock::now() + kHeartbeatPeriod;
    }
  }

  void report_activity(NodeId node, bool is_active) {
    if (is_active ? inactive_nodes_.erase(node) != 0 : inactive_nodes_.insert(node).second) {
      send_event({is_active ? ControlKind::activated : ControlKind::deactivated, node});
    }
  }

  bool is_queue_full() const { return events_.get_queued_size() >= kMaxQueuedOutputSize; }

  // The job must not wait for a launcher that may never return.
  void apply_back_pressure() {
    nodes_->set_output_paused((is_queue_full() || unacknowledged_size_ >= kMaxUnacknowledgedSize) &&
                              !is_launcher_lost());
  }

  static ControlMessage create_acknowledgement(const ControlMessage& event) {
    return create_stream_acknowledgement(event.node, decode_stream_event(event));
  }

  // The launcher acknowledges each event, also those that are in the log already. It does so in
  // order, but cuts later.
  void remove_acknowledged_event(const ControlMessage& command) {
    const StreamText position = decode_stream_event(command);
    for (auto event = unacknowledged_events_.begin(); event != unacknowledged_events_.end();
         ++event) {
      const StreamText piece = decode_stream_event(*event);
      if (piece.stream == position.stream && piece.get_end_offset() == position.offset &&
          piece.is_cut == position.is_cut) {
        unacknowledged_size_ -= event->text.size();
        unacknowledged_events_.erase(event);
        return apply_back_pressure();
      }
      if (!piece.is_cut) return;
    }
  }

  void log_unacknowledged_events() {
    if (!log_) {
      log_.emplace(options_.job, node_ids_.front(), [this](const std::string& message) {
        send_event({ControlKind::error_output, node_ids_.front(), "tidemark: " + message + "\n"});
      });
    }
    for (const ControlMessage& event : std::exchange(unacknowledged_events_, {})) {
      log_->append_event(event);
      nodes_->send_command(create_acknowledgement(event));
    }
    unacknowledged_size_ = 0;
    if (const auto event = std::exchange(result_event_, {})) log_->append_event(*event);
  }

  void forward_event(const ControlMessage& event) {
    if (event.kind == ControlKind::input_requested)
      requested_input_offset_ = std::stoull(event.text);
    if (event.kind == ControlKind::restarted) report_activity(event.node, true);
    if (event.kind == ControlKind::result) result_event_ = event;
    const bool is_output =
        event.kind == ControlKind::output || event.kind == ControlKind::error_output;
    const bool is_stream = event.kind == ControlKind::stream_text;
    if (is_stream && is_agent_) {
      unacknowledged_events_.push_back(event);
      unacknowledged_size_ += event.text.size();
    }
    if (is_launcher_lost()) {
      log_unacknowledged_events();
      if (is_output) log_->append_event(event);
      if ((is_output || is_stream) && is_queue_full()) return;
    }
    send_event(event);
    apply_back_pressure();
  }

  void send_event(const ControlMessage& event) {
    events_.write_bytes(encode_control_message(event));
  }

  const bool is_agent_;
  LaunchOptions options_;
  const std::vector<NodeId> node_ids_;
  SupervisionLoop loop_{[this] { handle_tick(); }};
  SignalWatcher signals_{
      loop_.get_io_context(), {SIGINT, SIGTERM}, std::bind_front(&Delegate::handle_signal, this)};
  ControlDecoder decoder_;
  AsyncStream commands_{loop_.get_io_context(), duplicate_descriptor(STDIN_FILENO),
                        std::bind_front(&Delegate::read_commands, this)};
  AsyncStream events_{loop_.get_io_context(), duplicate_descriptor(STDOUT_FILENO)};
  std::optional<NodeLog> log_;
  // An agent's events that belong in the log if the launcher is lost.
  std::deque<ControlMessage> unacknowledged_events_;
  size_t unacknowledged_size_ = 0;
  std::optional<ControlMessage> result_event_;
  std::set<NodeId> inactive_nodes_;
  // The offset is set while a request for standard input is unanswered.
  std::optional<uint64_t> requested_input_offset_;
  Clock::time_point last_input_time_ = Clock::now();
  Clock::time_point reconnection_time_;
  Clock::time_point next_heartbeat_time_;
  bool has_launcher_died_ = false;
  bool is_detached_ = false;
  bool is_finishing_ = false;
  std::unique_ptr<NodeSet> nodes_;
};

}  // namespace

int run_delegate(DelegateKind kind, LaunchOptions options, std::vector<NodeId> nodes) {
  block_signals({SIGHUP, SIGPIPE});
  // Nodes must not inherit the port reservations of a relay.
  if (!set_close_on_exec_for_all()) check_system_call(-1, "listing /proc/self/fd");
  Delegate(kind, std::move(options), std::move(nodes)).supervise_nodes();
  return 0;
}

}  // namespace tidemark
