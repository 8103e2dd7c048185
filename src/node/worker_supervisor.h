#pragma once

#include <asio/steady_timer.hpp>
#include <chrono>
#include <map>

#include "node/node.h"
#include "node/node_metrics.h"
#include "node/worker_exit.h"
#include "node/worker_process.h"
#include "stdio/input_pipe.h"
#include "stdio/output_forwarder.h"

namespace tidemark {

// This node's share of its host.
struct HostShare {
  uint32_t workers_per_node = 1;
  uint32_t cores_per_node = 0;
  uint32_t cores_per_worker = 0;
};

// Returns the number of cores in this process's affinity mask.
uint32_t count_usable_cores();

HostShare compute_host_share(const NodeOptions& options);

// Starts, watches and stops the node's worker processes, and connects them to their channels.
class WorkerSupervisor {
 public:
  struct Handlers {
    std::function<void(Rank, WorkerRequest)> on_request;
    std::function<void(Rank, KernelRequest)> on_kernel_request;
    // These three report the kinds of WorkerExit: succeeded, killed and failed.
    std::function<void(Rank)> on_exit;
    std::function<void(Rank)> on_failure;
    std::function<void(int exit_status, const std::string& reason)> on_error;
    std::function<bool()> is_memory_exhausted = [] { return false; };
  };

  WorkerSupervisor(asio::io_context& io_context, const NodeOptions& options,
                   int node_memory_descriptor, OutputForwarder& output, NodeMetrics& metrics,
                   Handlers handlers);

  void start_worker(Rank rank, bool is_restart);
  void kill_worker(Rank rank) { workers_.erase(rank); }
  void send_reply(Rank rank, const WorkerReply& reply);
  void send_kernel_reply(Rank rank, const KernelReply& reply);
  void refuse_requests(const Refused& refusal);

  // Refuses all requests of each worker from its next commit on.
  void refuse_commits(Refused refusal) { commit_refusal_ = std::move(refusal); }

  // Sends SIGTERM to the workers and their descendants, once, and starts their grace period. From
  // then on no worker starts, and only the success of a worker that has finalized is reported.
  void terminate_workers();
  // Terminates the workers and blocks until they have exited or the grace period is over. It is for
  // a node whose event loop has stopped, so it answers their requests with `refusal`.
  void terminate_workers_and_wait(const Refused& refusal);
  bool is_grace_period_over() const;
  // Returns whether terminate_workers() has kept a rank from finishing.
  bool has_interrupted_rank() const { return has_interrupted_rank_; }
  // Returns whether a worker's process, or the program under its wrapper, is still running.
  bool has_running_processes();

  bool has_workers() const { return !workers_.empty(); }
  // A worker that has run for `timeout` without calling tdm_init_worker.
  std::optional<Rank> find_uninitialized_worker(std::chrono::milliseconds timeout) const;
  std::map<Rank, pid_t> get_process_ids() const;

 private:
  struct Worker {
    std::unique_ptr<NodeChannel> channel;
    // The pipe closes after the process is killed, which therefore reads no truncated input.
    std::unique_ptr<InputPipeWriter> input;
    std::unique_ptr<WorkerProcess> process;
    std::chrono::steady_clock::time_point start_time;
    bool is_restart = false;
    bool is_initialized = false;
    bool is_finalized = false;
    // The timer delays the report of an exit. Its wait has a weak reference.
    std::shared_ptr<asio::steady_timer> exit_timer;
  };

  // Returns the read end of the pipe.
  FileDescriptor open_input_pipe(Worker& worker);
  void handle_request(Rank rank, WorkerRequest request);
  void handle_exit(Rank rank, int wait_status);
  void report_exit(Rank rank, const WorkerExit& exit);

  asio::io_context& io_context_;
  const NodeOptions& options_;
  HostShare share_;
  int node_memory_descriptor_;
  OutputForwarder& output_;
  NodeMetrics& metrics_;
  Handlers handlers_;
  std::map<Rank, Worker> workers_;
  std::optional<Refused> commit_refusal_;
  std::optional<std::chrono::steady_clock::time_point> grace_deadline_;
  bool has_interrupted_rank_ = false;
};

}  // namespace tidemark
