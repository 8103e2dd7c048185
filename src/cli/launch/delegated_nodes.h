#pragma once

#include <set>

#include "cli/launch/child_process.h"
#include "cli/launch/node_set.h"

namespace tidemark {

inline constexpr std::chrono::milliseconds kHeartbeatPeriod{500};
// After this long without a message, the machine at the other end of ssh counts as unreachable.
inline constexpr std::chrono::seconds kSilenceTimeout{5};

enum class DelegateKind : uint8_t {
  // The child is an ssh client, and the agent at its other end supervises one node.
  agent,
  // The child holds the descriptors of a group of nodes, so that no process needs more than the
  // limit of open files.
  relay,
};

// Nodes that other processes supervise for this one; see delegate.h.
class DelegatedNodes final : public NodeSet {
 public:
  DelegatedNodes(asio::io_context& io_context, DelegateKind kind, NodeEventHandler on_event)
      : io_context_(io_context), kind_(kind), on_event_(std::move(on_event)) {}
  ~DelegatedNodes() override;

  // The delegate starts `nodes`, which are consecutive, when it receives ControlKind::start_job.
  void start_delegate(const std::vector<NodeId>& nodes, ChildOptions options);

  // Starts an ssh client with the shell command `client_command`, which gets `arguments` as "$@".
  void start_agent(NodeId node, const std::string& client_command,
                   const std::vector<std::string>& arguments);

  void send_command(const ControlMessage& command) override;
  void set_output_paused(bool is_paused) override;
  // Throws std::runtime_error if a relay could not start or supervise its nodes.
  void check_processes() override;
  bool is_node_active(NodeId node) const override;
  bool is_empty() const override { return delegates_.empty(); }

 private:
  struct Delegate {
    std::vector<NodeId> nodes;
    std::unique_ptr<ChildProcess> process;
    Clock::time_point last_activity_time = Clock::now();
  };

  void handle_event(const ControlMessage& event);
  bool is_unreachable(const Delegate& delegate) const;
  void report_exit(const std::vector<NodeId>& nodes, int wait_status) const;

  asio::io_context& io_context_;
  DelegateKind kind_;
  NodeEventHandler on_event_;
  // Nothing is written to it. Its write end closes with this object, or when this process is
  // killed.
  Pipe liveness_pipe_ = create_pipe();
  // The map has the running delegates. The key is the last of a delegate's nodes.
  std::map<NodeId, Delegate> delegates_;
  std::set<NodeId> inactive_nodes_;
  Clock::time_point next_heartbeat_time_;
  bool has_job_ended_ = false;
  bool is_output_paused_ = false;
};

}  // namespace tidemark
