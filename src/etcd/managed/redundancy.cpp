#include "etcd/managed/redundancy.h"

namespace tidemark::etcd {

size_t count_hosts(const ClusterLayout& layout, const std::vector<NodeId>& nodes) {
  std::set<std::string> hosts;
  for (const NodeId node : nodes) hosts.insert(layout.get_host(node));
  return hosts.size();
}

bool can_restore_redundancy(const ClusterLayout& layout, const ClusterView& view,
                            const std::set<NodeId>& live_nodes,
                            const std::vector<NodeId>& job_members) {
  size_t voter_count = 0;
  std::vector<NodeId> usable_nodes;
  for (const ClusterMember& member : view.members) {
    const bool is_live = live_nodes.contains(member.identity.node);
    // The view may be older than the promotion of a learner that has failed since.
    if (!member.is_learner || !is_live) ++voter_count;
    if (!member.is_learner && is_live) usable_nodes.push_back(member.identity.node);
  }
  if (usable_nodes.size() > voter_count / 2 + 1) return false;

  usable_nodes.insert(usable_nodes.end(), job_members.begin(), job_members.end());
  return count_hosts(layout, usable_nodes) >= kMinRedundantVoterCount;
}

bool is_forming_voter_pair(const ClusterView& view, const std::set<NodeId>& live_nodes,
                           const std::vector<NodeId>& complete_logs) {
  const std::vector<MemberIdentity> voters = view.get_voters();
  size_t live_count = 0;
  size_t complete_count = 0;
  for (const MemberIdentity& voter : voters) {
    if (!live_nodes.contains(voter.node)) continue;
    ++live_count;
    if (contains_element(complete_logs, voter.node)) ++complete_count;
  }
  // With fewer than two live voters, `view` is out of date. A learner is about to be promoted.
  return voters.size() >= kPairVoterCount && live_count <= kPairVoterCount &&
         (view.members.size() > kPairVoterCount || complete_count < kPairVoterCount);
}

}  // namespace tidemark::etcd
