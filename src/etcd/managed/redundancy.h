#pragma once

#include <set>
#include <vector>

#include "etcd/managed/cluster_state.h"

namespace tidemark::etcd {

size_t count_hosts(const ClusterLayout& layout, const std::vector<NodeId>& nodes);

// The number of voters that `nodes`, the job's members and the running voters, should have. On four
// hosts in three failure domains, only three voters survive the loss of any domain.
size_t select_voter_count(const ClusterLayout& layout, const std::vector<NodeId>& nodes);

// Whether `view` loses its quorum with one more failure, and MemberReplacement can change that, by
// a removal or by a new member on one of `job_members`. `live_nodes` are the nodes whose member in
// `view` is running.
bool can_restore_redundancy(const ClusterLayout& layout, const ClusterView& view,
                            const std::set<NodeId>& live_nodes,
                            const std::vector<NodeId>& job_members);

// Whether `view` loses its quorum with one failure domain, although `job_members` have the hosts
// for voters that would not.
bool can_spread_voters(const ClusterLayout& layout, const ClusterView& view,
                       const std::set<NodeId>& live_nodes, const std::vector<NodeId>& job_members);

// Returns whether the nodes of at most two voters of `view` are in `live_nodes`, and VoterPair
// cannot restore either yet. `complete_logs` are the nodes that report `has_complete_log`.
bool is_forming_voter_pair(const ClusterView& view, const std::set<NodeId>& live_nodes,
                           const std::vector<NodeId>& complete_logs);

}  // namespace tidemark::etcd
