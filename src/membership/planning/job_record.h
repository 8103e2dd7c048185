// The value that MembershipService keeps in the store, encoded with string_codec.h.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "membership/planning/planner.h"

namespace tidemark::membership {

// The options on which all nodes of a job must agree.
struct JobShape {
  uint32_t node_count = 0;
  uint32_t worker_count = 0;
  uint32_t replica_count = 0;
  uint32_t spare_count = 0;
  bool operator==(const JobShape&) const = default;
  TIDEMARK_FIELDS(node_count, worker_count, replica_count, spare_count)
};

struct EvictionHistory {
  // Peers have retired this incarnation, so it cannot join again.
  uint64_t last_incarnation = 0;
  uint32_t eviction_count = 0;
  // How long a node that withdrew must run without pausing before it joins again. 0 for others.
  uint64_t quarantine_ms = 0;
  // Whether the last incarnation was evicted because its process had exited.
  bool has_exited = false;
  TIDEMARK_FIELDS(last_incarnation, eviction_count, quarantine_ms, has_exited)
};

// A member that pauses repeatedly, or the nodes of a drain. They leave when the epoch's copies are
// complete.
struct WithdrawingNodes {
  std::set<NodeId> nodes;
  uint64_t quarantine_ms = 0;

  bool is_drain() const { return quarantine_ms == 0; }
  TIDEMARK_FIELDS(nodes, quarantine_ms)
};

inline constexpr size_t kMaxMoveObstacleSize = 2048;
// With a clause for each node and rank, Configuration::reason would exceed etcd's request limit.
inline constexpr size_t kMaxReasonSize = 65536;

// A drain whose ranks could not move.
struct CancelledDrain {
  // The epoch that its cancellation has begun.
  Epoch epoch{};
  std::set<NodeId> nodes;
  // It has at most kMaxMoveObstacleSize bytes.
  std::string reason;
  TIDEMARK_FIELDS(epoch, nodes, reason)
};

struct JobRecord {
  // The store's version of this record. It also orders successive jobs that share a store.
  uint64_t version = 0;
  // The incarnation that formed the job.
  uint64_t job_id = 0;
  // The incarnation that installed this record.
  uint64_t proposer_incarnation = 0;
  JobShape shape;
  Configuration configuration;
  std::map<NodeId, EvictionHistory> evictions;
  // This is false if the last change postponed the moves that would balance the nodes.
  bool could_move_ranks = true;
  // A withdrawal applies to this epoch only, so any other change cancels it.
  std::optional<WithdrawingNodes> withdrawing;
  // Whether the epoch suspends commits for a failed link, whose ends may both complete its
  // recovery.
  bool has_failed_link = false;
  // The number of epochs whose joining replicas have become in-sync.
  uint64_t completed_copy_count = 0;
  // The attempts whose ranks could not move, since the last other change. They delay the next one.
  uint32_t cancelled_rebalancing_count = 0;
  uint32_t cancelled_withdrawal_count = 0;
  // The nodes that a drain has removed, until they join again.
  std::set<NodeId> drained_nodes;
  CancelledDrain last_cancelled_drain;
  // For each of `drained_nodes`, the epoch that its last drain has begun. Only a process that has
  // started since then may join.
  std::map<NodeId, Epoch> drain_epochs;
  // The memory limit of the node that has formed the job.
  uint64_t memory_limit_bytes = 0;
  // Whether this record completes a withdrawal, whose nodes may still have leases; see lease.h.
  bool has_unfenced_nodes = false;
  // A node whose last withdrawal was for a slow link joins only after a SpeedProbe of this time.
  std::map<NodeId, uint64_t> max_probe_times_ms;

  bool has_evicted(const Member& member) const;
  // Whether the last removal of `node` was a withdrawal or a drain.
  bool has_withdrawn(NodeId node) const;
  bool is_drained_after(NodeId node, Epoch epoch) const;
  TIDEMARK_FIELDS(version, job_id, proposer_incarnation, shape, configuration, evictions,
                  could_move_ranks, withdrawing, has_failed_link, completed_copy_count,
                  cancelled_rebalancing_count, cancelled_withdrawal_count, drained_nodes,
                  last_cancelled_drain, drain_epochs, memory_limit_bytes, has_unfenced_nodes,
                  max_probe_times_ms)
};

JobShape get_job_shape(const JobLayout& layout);
std::string describe_shape(const JobShape& shape);
// Returns an upper bound on the encoded size of the job's records.
size_t compute_max_record_size(const JobShape& shape);

// "node 3" or "nodes 1, 2, 5". Long lists are shortened.
std::string describe_nodes(const std::vector<NodeId>& nodes);
// "shard 3 (on nodes 1, 2)", with its in-sync replicas.
std::string describe_shard(const Configuration& configuration, ShardId shard);
// The first shard whose in-sync replicas are all on `nodes`.
std::optional<ShardId> find_confined_shard(const Configuration& configuration,
                                           const std::set<NodeId>& nodes);

}  // namespace tidemark::membership
