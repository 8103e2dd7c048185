#include "cli/launch/local_nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "cli/job/ports.h"

namespace tidemark {
namespace {

// A file in the run directory with this extension requests a node's restart. It is removed once the
// node is initialized, and becomes the error file if the node exits before that.
constexpr std::string_view kRestartRequestExtension = "restart";
// This file has the error of the last attempt, if that has failed.
constexpr std::string_view kRestartErrorExtension = "restart-error";
// A restart waits at most this long for the killed processes of a node to exit.
constexpr std::chrono::seconds kGroupExitTimeout{120};

}  // namespace

LocalNodes::LocalNodes(asio::io_context& io_context, JobDescription job,
                       std::vector<std::string> command, const std::vector<NodeId>& nodes,
                       NodeEventHandler on_event)
    : io_context_(io_context),
      job_(std::move(job)),
      command_(std::move(command)),
      on_event_(std::move(on_event)),
      initial_commands_(
          encode_control_message({ControlKind::start_job, kAllNodes, encode_job(job_)})),
      scratch_directory_(get_job_fingerprint(job_)) {
  // All ports accept connections before the first node starts.
  std::map<NodeId, FileDescriptor> listeners;
  for (NodeId node : nodes) {
    listeners[node] = open_node_listener(job_.addresses.at(to_index(node)));
    if (job_.run_directory.empty()) continue;
    std::filesystem::remove(get_node_file_path(job_.run_directory, node, "pid"));
    std::filesystem::remove(get_node_file_path(job_.run_directory, node, kRestartRequestExtension));
  }
  // Only the node keeps its listener, so that the port refuses connections when it dies.
  for (NodeId node : nodes) start_node(node, std::exchange(listeners[node], {}));
}

void LocalNodes::start_node(NodeId node, const FileDescriptor& listener) {
  ChildOptions options{.command = {get_own_executable(), "supervised-node", "--node-index",
                                   std::to_string(to_index(node)), "--"},
                       .descriptors = {{kListenerDescriptor, listener.get()}},
                       .event_descriptors = {STDIN_FILENO},
                       .node = node};
  // The ranks' streams are events too, but on the pipe that back-pressure pauses.
  if (job_.has_launcher) options.event_descriptors.insert(STDOUT_FILENO);
  options.command.insert(options.command.end(), command_.begin(), command_.end());
  options.on_event = [this, node](const ControlMessage& event) {
    last_activity_time_ = Clock::now();
    if (event.kind == ControlKind::initialized) return finish_restart(node, std::nullopt);
    if (event.kind == ControlKind::result && restart_deadlines_.contains(node))
      finish_restart(node, decode_result(event.text).reason);
    on_event_(event);
  };
  processes_[node] = std::make_unique<ChildProcess>(io_context_, options);
  processes_[node]->set_output_paused(is_output_paused_);
  processes_[node]->send_commands(initial_commands_);
}

// On an overloaded machine, a child that a node has just forked holds the node's port long after
// SIGKILL.
bool LocalNodes::has_exiting_processes(NodeId node) const {
  const auto [group_id, kill_time] = killed_groups_.at(node);
  return Clock::now() < kill_time + kGroupExitTimeout && has_running_process(group_id);
}

void LocalNodes::restart_node_on_request(NodeId node) {
  if (job_.run_directory.empty()) return;
  const auto request_path = get_node_file_path(job_.run_directory, node, kRestartRequestExtension);
  std::error_code ignored_error;
  revalidate_directory(job_.run_directory);
  if (!std::filesystem::exists(request_path, ignored_error)) return;
  const auto error_path = get_node_file_path(job_.run_directory, node, kRestartErrorExtension);
  try {
    start_node(node, open_node_listener(job_.addresses.at(to_index(node))));
    on_event_({ControlKind::restarted, node});
    std::filesystem::remove(error_path, ignored_error);
    restart_deadlines_[node] = Clock::now() + std::chrono::milliseconds(job_.start_timeout_ms);
  } catch (const std::exception& error) {
    // The attempts continue until the command withdraws its request.
    if (has_exiting_processes(node)) extend_restart_timeout(node);
    if (std::filesystem::exists(error_path, ignored_error)) return;
    std::ofstream(error_path) << error.what();
  }
}

// A new modification time of the request restarts the timeout of restart_node().
void LocalNodes::extend_restart_timeout(NodeId node) const {
  std::error_code ignored_error;
  std::filesystem::last_write_time(
      get_node_file_path(job_.run_directory, node, kRestartRequestExtension),
      std::filesystem::file_time_type::clock::now(), ignored_error);
}

void LocalNodes::finish_restart(NodeId node, const std::optional<std::string>& error) {
  if (restart_deadlines_.erase(node) == 0) return;
  const auto request_path = get_node_file_path(job_.run_directory, node, kRestartRequestExtension);
  std::error_code ignored_error;
  if (!error) {
    std::filesystem::remove(request_path, ignored_error);
    return;
  }
  // A full disk can lose the text, but not the failure.
  std::ofstream(request_path) << *error;
  std::filesystem::rename(request_path,
                          get_node_file_path(job_.run_directory, node, kRestartErrorExtension),
                          ignored_error);
}

void LocalNodes::send_command(const ControlMessage& command) {
  if (command.kind == ControlKind::finish_job) {
    has_job_ended_ = true;
    last_activity_time_ = Clock::now();
  }
  // A node that starts later needs these too.
  const bool is_lasting =
      command.kind == ControlKind::add_input || command.kind == ControlKind::report_lost_output;
  const std::string encoded_command = encode_control_message(command);
  if (is_lasting && command.node == kAllNodes) initial_commands_ += encoded_command;
  for (auto& [node, process] : processes_) {
    if (!process || (command.node != kAllNodes && command.node != node)) continue;
    if (is_lasting || command.kind == ControlKind::skip_node ||
        command.kind == ControlKind::acknowledge_stream) {
      process->send_commands(encoded_command);
    }
    if (command.kind == ControlKind::signal_node) process->signal_leader(std::stoi(command.text));
    if (command.kind == ControlKind::signal_group) process->signal_group(std::stoi(command.text));
  }
}

void LocalNodes::set_output_paused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) == is_paused) return;
  for (auto& [node, process] : processes_) {
    if (process) process->set_output_paused(is_paused);
  }
}

void LocalNodes::check_processes() {
  if (is_output_paused_) last_activity_time_ = Clock::now();
  for (const auto& [node, deadline] : restart_deadlines_) {
    if (Clock::now() < deadline) extend_restart_timeout(node);
  }
  for (auto& [node, process] : processes_) {
    if (!process) {
      if (!has_job_ended_) restart_node_on_request(node);
    } else if (process->has_exited()) {
      killed_groups_[node] = {process->get_process_id(), Clock::now()};
      const int wait_status = process->collect_exit().value();
      process.reset();
      finish_restart(node, "its process " + describe_wait_status(wait_status));
      on_event_({ControlKind::exited, node, describe_wait_status(wait_status)});
    } else if (has_job_ended_ && Clock::now() > last_activity_time_ + 2 * kExitTimeout) {
      // A thread that waits for a hung file system may be uninterruptible.
      process->abandon_process();
      process.reset();
      on_event_({ControlKind::exited, node, "did not exit after SIGKILL"});
    } else if (has_job_ended_ &&
               (process->is_stopped() || Clock::now() > last_activity_time_ + kExitTimeout)) {
      process->signal_group(SIGKILL);
    }
  }
}

bool LocalNodes::is_node_active(NodeId node) const {
  const std::unique_ptr<ChildProcess>& process = processes_.at(node);
  return process && !process->is_stopped();
}

bool LocalNodes::is_empty() const {
  return std::none_of(processes_.begin(), processes_.end(),
                      [](const auto& entry) { return entry.second != nullptr; });
}

int restart_node(const std::filesystem::path& run_directory, NodeId node) {
  const auto pid_path = get_node_file_path(run_directory, node, "pid");
  if (!std::filesystem::exists(pid_path)) {
    throw std::runtime_error(
        fmt::format("--node-index {}: {} does not exist", to_index(node), pid_path.string()));
  }
  const auto request_path = get_node_file_path(run_directory, node, kRestartRequestExtension);
  const auto error_path = get_node_file_path(run_directory, node, kRestartErrorExtension);
  std::filesystem::remove(error_path);
  publish_file(request_path, "");
  Clock::time_point deadline;
  std::filesystem::file_time_type last_time;
  while (std::filesystem::exists(request_path)) {
    std::error_code ignored_error;
    const auto time = std::filesystem::last_write_time(request_path, ignored_error);
    if (std::exchange(last_time, time) != time) deadline = Clock::now() + kExitTimeout;
    if (Clock::now() > deadline && std::filesystem::remove(request_path)) {
      std::string reason = "it is still running, or no `tidemark run` uses --run-directory " +
                           run_directory.string();
      if (std::ifstream error_file{error_path}) std::getline(error_file, reason);
      std::filesystem::remove(error_path);
      throw std::runtime_error(fmt::format("node {} was not restarted within {} s: {}",
                                           to_index(node), kExitTimeout.count(), reason));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    revalidate_directory(run_directory);
  }
  revalidate_directory(run_directory);
  std::ifstream error_file(error_path);
  if (!error_file) return 0;
  std::string reason;
  if (!std::getline(error_file, reason)) reason = "see the launcher's output";
  std::filesystem::remove(error_path);
  throw std::runtime_error(fmt::format("node {} failed to start: {}", to_index(node), reason));
}

}  // namespace tidemark
