#include "etcd/managed/voter_placement.h"

#include <algorithm>
#include <map>
#include <set>

#include "etcd/managed/cluster_layout.h"

namespace tidemark::etcd {
namespace {

constexpr size_t kMaxVoterCount = 5;

uint32_t get_domain(const std::vector<uint32_t>& domain_indices, NodeId node) {
  return domain_indices.empty() ? 0 : domain_indices.at(to_index(node));
}

size_t count_domain_voters(const std::vector<uint32_t>& domain_indices,
                           const std::vector<NodeId>& voters, NodeId node) {
  return std::ranges::count_if(voters, [&](NodeId voter) {
    return get_domain(domain_indices, voter) == get_domain(domain_indices, node);
  });
}

}  // namespace

std::vector<NodeId> select_initial_nodes(const std::vector<NodeAddress>& addresses,
                                         const std::vector<uint32_t>& domain_indices) {
  std::set<std::string> hosts;
  std::map<uint32_t, size_t> host_counts;
  // The first node of each host, after the index of that host within its domain.
  std::set<std::pair<size_t, NodeId>> first_nodes;
  for (NodeId node{0}; to_index(node) < addresses.size(); node = get_next(node)) {
    if (hosts.insert(addresses[to_index(node)].host).second)
      first_nodes.emplace(host_counts[get_domain(domain_indices, node)]++, node);
  }
  const size_t voter_count =
      hosts.size() >= kMaxVoterCount ? kMaxVoterCount : kMinRedundantVoterCount;
  std::vector<NodeId> nodes;
  for (const auto& [host_index, node] : first_nodes) {
    if (nodes.size() < voter_count) nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::vector<std::vector<NodeId>> group_candidates(const std::vector<uint32_t>& domain_indices,
                                                  const std::vector<NodeId>& voters,
                                                  const std::vector<NodeId>& candidates) {
  std::vector<std::vector<NodeId>> groups(voters.size() + 1);
  for (const NodeId node : candidates)
    groups[count_domain_voters(domain_indices, voters, node)].push_back(node);
  std::erase(groups, std::vector<NodeId>());
  return groups;
}

std::vector<NodeId> find_spreading_candidates(const std::vector<uint32_t>& domain_indices,
                                              const std::vector<NodeId>& voters,
                                              std::vector<NodeId> candidates) {
  size_t max_count = 0;
  for (const NodeId voter : voters)
    max_count = std::max(max_count, count_domain_voters(domain_indices, voters, voter));
  if (2 * max_count <= voters.size()) return {};
  std::erase_if(candidates, [&](NodeId node) {
    return count_domain_voters(domain_indices, voters, node) + 2 > max_count;
  });
  return candidates;
}

NodeId select_surplus_voter(const std::vector<uint32_t>& domain_indices,
                            const std::vector<NodeId>& voters, NodeId leader) {
  return std::ranges::max(voters, {}, [&](NodeId voter) {
    return std::pair(voter != leader, count_domain_voters(domain_indices, voters, voter));
  });
}

}  // namespace tidemark::etcd
