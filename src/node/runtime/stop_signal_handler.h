#pragma once

#include <asio/steady_timer.hpp>

#include "channel/node_memory.h"
#include "common/signal_watcher.h"
#include "node/workers/worker_supervisor.h"

namespace tidemark {

std::vector<int> list_stop_signals();

// Stops a node on a signal, after its workers have had SIGTERM and time to close their files.
//
// SIGINT and SIGQUIT come from a user, and end the job. SIGTERM and SIGHUP are what a machine sends
// when it shuts down, so they end only this node, and the others recover as from a crash. A
// scheduler that cancels a job sends SIGTERM to every node. The workers learn from
// `stop_scope` which of these has happened.
class StopSignalHandler {
 public:
  struct Handlers {
    std::function<bool()> is_member;
    std::function<void(int exit_status, const std::string& reason)> end_job;
    // Ends this node without telling the others.
    std::function<void(int exit_status, const std::string& reason)> end_node;
    std::function<void()> on_signal;
    // See MembershipService::is_job_stopping().
    std::function<bool()> is_job_stopping;
  };

  // `workers` and `stop_scope` must outlive this object.
  StopSignalHandler(asio::io_context& io_context, NodeId node, WorkerSupervisor& workers,
                    std::atomic<StopScope>& stop_scope, Handlers handlers);

  // Ends the node with the status of its signal, if it has received one. Such a node must neither
  // rejoin after an eviction, nor report the loss of the other nodes that are stopping.
  void end_node_if_signalled() const;
  // Returns whether the node has received a signal that does not end the job.
  bool is_ending_node_alone() const { return signal_number_ != 0 && !is_ending_job(); }

 private:
  void handle_signal(int signal_number);
  void decide_stop_scope();
  void await_workers();
  bool is_ending_job() const;
  std::string describe_signal() const;

  NodeId node_;
  WorkerSupervisor& workers_;
  std::atomic<StopScope>& stop_scope_;
  Handlers handlers_;
  std::chrono::steady_clock::time_point signal_time_;
  int signal_number_ = 0;
  // If true, the node serves the workers of other nodes although it has none of its own left.
  bool is_serving_peers_ = false;
  asio::steady_timer timer_;
  SignalWatcher signals_;
};

}  // namespace tidemark
