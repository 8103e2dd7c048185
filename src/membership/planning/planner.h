// Pure functions that compute the successor of a configuration.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "common/memory_budget.h"
#include "protocol/types/configuration.h"

namespace tidemark {

struct JobLayout {
  uint32_t worker_count = 0;
  // Copies of each shard. Above 1, a job is active only with copies on two machines, and keeps
  // `replica_count` copies if it has enough machines.
  uint32_t replica_count = 2;
  // The last `spare_count` nodes start without shards.
  uint32_t spare_count = 0;
  // Indexed by NodeId: nodes with equal values share a host. If all do, each counts as a machine.
  std::vector<uint32_t> host_indices;
  // The number of ranks, at least 1, of each node that is not a spare. If empty, they are equal.
  std::vector<uint32_t> rank_counts;
  // If true, ranks move only in the successor of an epoch that has them in `moving_ranks`.
  bool prepares_moves = false;
  // Indexed by NodeId: nodes with equal values share a failure domain, as those of one host do. If
  // empty, all share one.
  std::vector<uint32_t> domain_indices;
};

struct MembershipChange {
  std::vector<NodeId> evicted_nodes;
  // A joining node replaces, and so evicts, an earlier incarnation of itself.
  std::vector<Member> joining_members;
  // Ranks whose worker died. Their incarnations increase.
  std::vector<Rank> failed_ranks;
  // Whether ranks may be restarted in order to balance the nodes.
  bool can_move_ranks = false;
  // Those of `failed_ranks` that their nodes cannot restart. An in-sync backup becomes their
  // primary, if they have one.
  std::vector<Rank> relocated_ranks;
};

// Epoch 1, with ranks in contiguous blocks. `members` may lack nodes that did not start.
Configuration plan_initial_configuration(const JobLayout& layout, std::vector<Member> members);

// Promotes backups and adds joining replicas. Returns nothing if a shard would lose its last
// in-sync replica.
std::optional<Configuration> plan_change(const JobLayout& layout, const Configuration& current,
                                         const MembershipChange& change);

// Whether some shard has fewer in-sync replicas than the members allow.
bool has_missing_copies(const JobLayout& layout, const Configuration& configuration);

// What the job does if a node lacks the memory for its replicas.
enum class RefusalRemedy : uint8_t {
  // The job cannot do without the replicas.
  none,
  // The successor lacks all joining replicas, which no shard needs.
  cancel_copies,
  // Other members get the node's joining replicas, and it keeps its in-sync ones.
  redirect_copies,
  // The node has no primary replica, and two other machines remain.
  evict_node,
};
RefusalRemedy select_refusal_remedy(const JobLayout& layout, const Configuration& configuration,
                                    NodeId node);

// Whether the job can do without the joining replicas on `node`, of which there is at least one.
// Unless it `has_low_limit`, the other members have no more memory, so a node with in-sync replicas
// must accept the copies that a shard lacks. So must a node that `has_refused_placement` before:
// the proposer repeats a placement only if it cannot redirect the copies.
bool can_refuse_copies(const JobLayout& layout, const Configuration& configuration, NodeId node,
                       bool has_low_limit, bool has_refused_placement);

// The successor of `current` that has neither joining replicas nor moving ranks.
Configuration plan_cancelled_copies(const Configuration& current);

// The successor of `current` that has its missing copies as joining replicas outside `full_nodes`,
// and no moving ranks. Returns nothing if the other members cannot hold all copies.
std::optional<Configuration> plan_redirected_copies(const JobLayout& layout,
                                                    const Configuration& current,
                                                    const std::set<NodeId>& full_nodes);

// Whether the job has several failure domains, and the loss of one would lose a replicated shard.
bool has_shard_in_one_domain(const JobLayout& layout, const Configuration& configuration);

// Both are indexed by NodeId, and include joining replicas. The second counts the moving ranks at
// their targets.
std::vector<ShardLoad> count_loads(const JobLayout& layout, const Configuration& configuration);
std::vector<ShardLoad> count_loads_after_moves(const JobLayout& layout,
                                               const Configuration& configuration);

// Replaces the joining replicas by those that let `nodes` leave with every copy kept.
// Requires that ranks can move, and that the other members supply as many machines as there are
// copies.
Configuration plan_withdrawal(const JobLayout& layout, const Configuration& current,
                              const std::set<NodeId>& nodes);

// The successor of an epoch whose copies are complete: all replicas are in-sync, surplus ones are
// removed, and with `can_move_ranks` primaries move to underloaded nodes that hold a replica.
// `leaving_nodes`, the argument of plan_withdrawal(), are removed. That requires `can_move_ranks`.
Configuration plan_completed_copies(const JobLayout& layout, const Configuration& current,
                                    bool can_move_ranks,
                                    const std::set<NodeId>& leaving_nodes = {});

}  // namespace tidemark
