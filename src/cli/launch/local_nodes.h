#pragma once

#include <optional>

#include "cli/job/files.h"
#include "cli/job/job_description.h"
#include "cli/launch/child_process.h"
#include "cli/launch/node_set.h"

namespace tidemark {

// A supervised node inherits its listener under this number.
inline constexpr int kListenerDescriptor = 3;

// Nodes that are children of this process.
class LocalNodes final : public NodeSet {
 public:
  LocalNodes(asio::io_context& io_context, JobDescription job, std::vector<std::string> command,
             const std::vector<NodeId>& nodes, NodeEventHandler on_event);

  void send_command(const ControlMessage& command) override;
  void set_output_paused(bool is_paused) override;
  void check_processes() override;
  bool is_node_active(NodeId node) const override;
  bool is_empty() const override;

 private:
  void start_node(NodeId node, const FileDescriptor& listener);
  void restart_node_on_request(NodeId node);
  void extend_restart_timeout(NodeId node) const;
  // Answers the request for the restart of `node`, if one is in progress.
  void finish_restart(NodeId node, const std::optional<std::string>& error);
  bool has_exiting_processes(NodeId node) const;

  asio::io_context& io_context_;
  JobDescription job_;
  std::vector<std::string> command_;
  NodeEventHandler on_event_;
  // A node that starts receives these encoded commands: the job, and the replicated input so far.
  std::string initial_commands_;
  // The directory is declared before the processes, so that it is removed after they are killed.
  ScratchDirectory scratch_directory_;
  // A pointer is null while its node is not running.
  std::map<NodeId, std::unique_ptr<ChildProcess>> processes_;
  // The process groups of the nodes that have exited, and the times of those exits.
  std::map<NodeId, std::pair<pid_t, Clock::time_point>> killed_groups_;
  // The restarted nodes that are not initialized yet, and the ends of their start timeouts.
  std::map<NodeId, Clock::time_point> restart_deadlines_;
  bool has_job_ended_ = false;
  bool is_output_paused_ = false;
  // Nodes that are still delivering output are not killed.
  Clock::time_point last_activity_time_;
};

// `tidemark restart`: asks the LocalNodes of a node that has exited to start it again, and waits
// until the node is initialized. Returns the process's exit status.
int restart_node(const std::filesystem::path& run_directory, NodeId node);

}  // namespace tidemark
