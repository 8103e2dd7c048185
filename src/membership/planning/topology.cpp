#include "membership/planning/topology.h"

#include <map>
#include <numeric>
#include <set>

#include "common/check.h"

namespace tidemark {

Topology::Topology(const JobLayout& layout, const std::vector<Member>& members,
                   const std::set<NodeId>& excluded_nodes)
    : machines_(layout.host_indices),
      domains_(layout.domain_indices),
      rank_counts_(layout.rank_counts) {
  TIDEMARK_CHECK(!members.empty() && to_index(members.back().node) < machines_.size());
  TIDEMARK_CHECK(layout.spare_count < machines_.size() && layout.replica_count > 0);
  if (std::equal(machines_.begin() + 1, machines_.end(), machines_.begin())) {
    std::iota(machines_.begin(), machines_.end(), 0);
  }
  std::set<uint32_t> member_machines;
  for (const Member& member : members) {
    if (excluded_nodes.contains(member.node)) continue;
    nodes_.push_back(member.node);
    member_machines.insert(get_machine(member.node));
  }
  active_node_count_ = get_node_count() - layout.spare_count;
  copy_count_ = std::min<uint32_t>(layout.replica_count, member_machines.size());
  is_under_replicated_ = layout.replica_count > 1 && copy_count_ == 1;
}

bool Topology::contains_machine_of(const std::vector<NodeId>& nodes, NodeId node) const {
  return std::any_of(nodes.begin(), nodes.end(),
                     [&](NodeId other) { return get_machine(other) == get_machine(node); });
}

bool Topology::are_in_one_domain(const std::vector<NodeId>& nodes) const {
  return std::ranges::all_of(
      nodes, [&](NodeId node) { return get_domain(node) == get_domain(nodes.front()); });
}

NodeId Topology::take_node_of_smallest_domain(std::vector<NodeId>& candidates,
                                              const std::vector<NodeId>& used_nodes) const {
  auto best = candidates.begin();
  if (!domains_.empty()) {
    std::map<uint32_t, size_t> node_counts;
    for (const NodeId node : used_nodes) ++node_counts[get_domain(node)];
    best = std::ranges::min_element(candidates, {},
                                    [&](NodeId node) { return node_counts[get_domain(node)]; });
  }
  const NodeId node = *best;
  candidates.erase(best);
  return node;
}

}  // namespace tidemark
