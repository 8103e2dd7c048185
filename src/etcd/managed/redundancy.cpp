#include "etcd/managed/redundancy.h"

namespace tidemark::etcd {
namespace {

struct LiveVoters {
  std::vector<NodeId> nodes;
  size_t quorum_size = 0;
};

LiveVoters find_live_voters(const ClusterView& view, const std::set<NodeId>& live_nodes) {
  size_t voter_count = 0;
  std::vector<NodeId> nodes;
  for (const ClusterMember& member : view.members) {
    const bool is_live = live_nodes.contains(member.identity.node);
    // The view may be older than the promotion of a learner that has failed since.
    if (!member.is_learner || !is_live) ++voter_count;
    if (!member.is_learner && is_live) nodes.push_back(member.identity.node);
  }
  return {std::move(nodes), voter_count / 2 + 1};
}

}  // namespace

size_t count_hosts(const ClusterLayout& layout, const std::vector<NodeId>& nodes) {
  std::set<std::string> hosts;
  for (const NodeId node : nodes) hosts.insert(layout.get_host(node));
  return hosts.size();
}

size_t select_voter_count(const ClusterLayout& layout, const std::vector<NodeId>& nodes) {
  const size_t max_count = layout.get_target_voter_count();
  if (layout.get_domain_indices().empty() || count_hosts(layout, nodes) >= max_count)
    return max_count;
  std::set<uint32_t> domains;
  for (const NodeId node : nodes) domains.insert(layout.get_domain_indices()[to_index(node)]);
  return domains.size() == kMinRedundantVoterCount ? kMinRedundantVoterCount : max_count;
}

bool can_restore_redundancy(const ClusterLayout& layout, const ClusterView& view,
                            const std::set<NodeId>& live_nodes,
                            const std::vector<NodeId>& job_members) {
  auto [usable_nodes, quorum_size] = find_live_voters(view, live_nodes);
  if (usable_nodes.size() > quorum_size) return false;

  usable_nodes.insert(usable_nodes.end(), job_members.begin(), job_members.end());
  return count_hosts(layout, usable_nodes) >= kMinRedundantVoterCount;
}

bool can_spread_voters(const ClusterLayout& layout, const ClusterView& view,
                       const std::set<NodeId>& live_nodes, const std::vector<NodeId>& job_members) {
  const std::vector<uint32_t>& domains = layout.get_domain_indices();
  if (domains.empty()) return false;
  const LiveVoters voters = find_live_voters(view, live_nodes);
  const bool is_spread = std::ranges::all_of(voters.nodes, [&](NodeId voter) {
    const size_t other_count = std::ranges::count_if(voters.nodes, [&](NodeId other) {
      return domains[to_index(other)] != domains[to_index(voter)];
    });
    return other_count >= voters.quorum_size;
  });
  if (is_spread) return false;

  std::map<uint32_t, std::vector<NodeId>> domain_members;
  for (const NodeId node : job_members) domain_members[domains[to_index(node)]].push_back(node);
  std::vector<NodeId> usable_nodes = voters.nodes;
  usable_nodes.insert(usable_nodes.end(), job_members.begin(), job_members.end());
  const size_t target_count = select_voter_count(layout, usable_nodes);
  size_t possible_count = 0;
  for (const auto& [domain, nodes] : domain_members)
    possible_count += std::min(count_hosts(layout, nodes), (target_count - 1) / 2);
  return possible_count >= target_count;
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
