#pragma once

#include "diagnosis/request_files.h"
#include "membership/machine/drain.h"
#include "membership/store/membership_store.h"
#include "node/options/node_options.h"
#include "snapshot/drain_snapshot.h"

namespace tidemark {

// Answers `tidemark drain`, handles --drain-signal, and decides when a drained node exits. It
// outlives the node's incarnations, because a drain evicts the node while its command still polls.
//
// A request has "hosts" and "node_indices", and drains them only if it also has "job_id" and
// "first_epoch"; see DrainRequest. A reply has "state" and "reason", and once the job has formed
// "job_id", "epoch" and "nodes". The command repeats its request, so any node can take over from
// one that fails.
class DrainService {
 public:
  using Clock = std::chrono::steady_clock;

  struct NodeState {
    membership::DrainView view;
    LoadCost load_cost;
    bool has_outage = false;
    DrainReply snapshot_reply;
    std::optional<std::string> store_fault;
  };

  // The arguments outlive this object.
  DrainService(const NodeOptions& options, MembershipStore& store);

  // Called about ten times per second. Returns the argument of
  // MembershipService::set_drain_requests(), unless that was empty and still is.
  std::optional<std::vector<membership::DrainRequest>> handle_tick(NodeState state);
  // Follows handle_tick(). Repeats the query while a drain waits for its snapshot.
  void query_snapshot(DrainSnapshot& snapshot);
  void record_eviction() { has_been_evicted_ = true; }
  // Whether the job no longer needs this node, and no command waits for its reply.
  bool is_exit_due();

 private:
  // Adds the conditions of the memory, the store and the snapshots to membership::assess_drain().
  membership::DrainAssessment assess_request(const membership::DrainRequest& request);
  // For a drain whose nodes have left.
  membership::DrainAssessment assess_snapshot();
  void poll_signal();
  void poll_commands();
  bool is_first_member_of_host() const;
  nlohmann::json answer_command(const nlohmann::json& command);
  bool has_named_node(const nlohmann::json& command) const;
  // Throws std::invalid_argument if the job lacks a host or a node.
  std::set<NodeId> resolve_nodes(const nlohmann::json& command) const;

  const NodeOptions& options_;
  MembershipStore& store_;
  RequestInbox inbox_;
  NodeState state_;
  // The requests of commands, with the times of their last repetitions.
  std::map<membership::DrainRequest, Clock::time_point> requests_;
  std::optional<membership::DrainRequest> signal_request_;
  // The last warning about `signal_request_`.
  std::string signal_delay_reason_;
  uint64_t record_version_ = 0;
  bool had_requests_ = false;
  bool is_awaiting_snapshot_ = false;
  bool has_been_evicted_ = false;
  Clock::time_point next_poll_time_;
  // Until then, a command is presumed to be running.
  Clock::time_point command_deadline_;
};

}  // namespace tidemark
