#include "cli/launch/delegated_nodes.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <thread>

namespace tidemark {
namespace {

constexpr int kLivenessDescriptor = kCommandSocketDescriptor + 1;
// The ssh clients have this long to deliver ControlKind::abort_job before they are killed.
constexpr std::chrono::seconds kAbortTimeout{1};

}  // namespace

DelegatedNodes::~DelegatedNodes() {
  liveness_pipe_.write_end = {};
  const Clock::time_point deadline = Clock::now() + kAbortTimeout;
  for (auto& [last_node, delegate] : delegates_) {
    // A relay kills its own children, which are in other process groups.
    if (kind_ == DelegateKind::relay) delegate.process->close_input_and_wait();
    while (!delegate.process->has_exited() && Clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
}

// After a silence, an agent cannot tell from the end of its input whether the launcher has been
// killed or its machine is lost. So a subshell sends abort_job when the liveness pipe closes. Both
// processes ignore the signals of a shutdown, so they can still deliver ControlKind::detach_job.
void DelegatedNodes::start_agent(NodeId node, const std::string& client_command,
                                 const std::vector<std::string>& arguments) {
  // The first line break ends a command that has been written only in part.
  const std::string script = fmt::format(
      "trap '' TERM HUP; {{ read line; printf '\\n{2}' >&{0}; }} <&{1} >/dev/null 2>&1 & "
      "exec {0}>&- {1}<&-; exec {3} \"$@\"",
      kCommandSocketDescriptor, kLivenessDescriptor,
      encode_control_message({ControlKind::abort_job}), client_command);
  ChildOptions options{.command = {"/bin/sh", "-c", script, "--ssh-command"},
                       .descriptors = {{kLivenessDescriptor, liveness_pipe_.read_end.get()}},
                       .shares_command_socket = true};
  options.command.insert(options.command.end(), arguments.begin(), arguments.end());
  start_delegate({node}, std::move(options));
}

void DelegatedNodes::start_delegate(const std::vector<NodeId>& nodes, ChildOptions options) {
  options.node = nodes.front();
  options.on_event = [this, last_node = nodes.back()](const ControlMessage& event) {
    delegates_.at(last_node).last_activity_time = Clock::now();
    handle_event(event);
  };
  delegates_[nodes.back()] = {nodes, std::make_unique<ChildProcess>(io_context_, options)};
}

void DelegatedNodes::handle_event(const ControlMessage& event) {
  if (event.kind == ControlKind::deactivated) {
    inactive_nodes_.insert(event.node);
  } else if (event.kind == ControlKind::activated) {
    inactive_nodes_.erase(event.node);
  } else if (event.kind != ControlKind::heartbeat) {
    on_event_(event);
  }
}

void DelegatedNodes::send_command(const ControlMessage& command) {
  const std::string encoded_command = encode_control_message(command);
  for (auto& [last_node, delegate] : delegates_) {
    const bool is_destination =
        command.node == kAllNodes ||
        (command.node >= delegate.nodes.front() && command.node <= last_node);
    const bool is_redundant =
        command.kind == ControlKind::heartbeat && delegate.process->has_queued_commands();
    if (is_destination && !is_redundant) delegate.process->send_commands(encoded_command);
  }
  has_job_ended_ |= command.kind == ControlKind::finish_job;
}

void DelegatedNodes::set_output_paused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) == is_paused) return;
  for (auto& [last_node, delegate] : delegates_) {
    delegate.process->set_output_paused(is_paused);
    delegate.last_activity_time = Clock::now();
  }
}

void DelegatedNodes::check_processes() {
  if (Clock::now() >= next_heartbeat_time_) {
    send_command({ControlKind::heartbeat});
    next_heartbeat_time_ = Clock::now() + kHeartbeatPeriod;
  }
  for (auto entry = delegates_.begin(); entry != delegates_.end();) {
    Delegate& delegate = entry->second;
    if (const std::optional<int> wait_status = delegate.process->collect_exit()) {
      if (!has_job_ended_ && is_unreachable(delegate)) {
        on_event_({ControlKind::error_output, delegate.nodes.front(),
                   fmt::format("tidemark: ssh has ended while node {} was unreachable, so that "
                               "node may still be running\n",
                               to_index(delegate.nodes.front()))});
      }
      const std::vector<NodeId> nodes = std::move(delegate.nodes);
      entry = delegates_.erase(entry);
      inactive_nodes_.insert(nodes.begin(), nodes.end());
      report_exit(nodes, *wait_status);
    } else {
      if (has_job_ended_ && is_unreachable(delegate)) delegate.process->signal_group(SIGKILL);
      ++entry;
    }
  }
}

void DelegatedNodes::report_exit(const std::vector<NodeId>& nodes, int wait_status) const {
  std::string description = "was lost with its relay process";
  if (kind_ == DelegateKind::agent) {
    description = "is not connected: ssh " + describe_wait_status(wait_status);
  } else if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) != 0) {
    throw std::runtime_error(fmt::format("the relay process of nodes {} to {} {}",
                                         to_index(nodes.front()), to_index(nodes.back()),
                                         describe_wait_status(wait_status)));
  }
  for (const NodeId node : nodes) on_event_({ControlKind::exited, node, description});
}

bool DelegatedNodes::is_unreachable(const Delegate& delegate) const {
  return kind_ == DelegateKind::agent && !is_output_paused_ &&
         Clock::now() > delegate.last_activity_time + kSilenceTimeout;
}

bool DelegatedNodes::is_node_active(NodeId node) const {
  return !inactive_nodes_.contains(node) && !is_unreachable(delegates_.lower_bound(node)->second);
}

}  // namespace tidemark
