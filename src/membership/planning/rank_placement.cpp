#include "membership/planning/rank_placement.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace tidemark {
namespace {

class RankPlacer {
 public:
  RankPlacer(const Topology& topology, const ShardNodes& current)
      : topology_(topology),
        current_(current),
        rank_count_(static_cast<uint32_t>(current.size() - 1)),
        owners_(std::min(rank_count_, topology.get_active_node_count())),
        has_group_(topology.get_node_count()),
        weights_(topology.get_rank_counts()) {
    for (uint32_t group = 0; group < weights_.size(); ++group) {
      groups_.insert(groups_.end(), weights_[group], group);
    }
    // A spare must be able to replace any node.
    weights_.resize(topology.get_node_count(), weights_.empty() ? 1 : std::ranges::max(weights_));
  }

  std::vector<NodeId> place_ranks() {
    retain_owners();
    assign_free_nodes();
    std::vector<NodeId> primaries(current_.size());
    std::vector<uint32_t> loads(topology_.get_node_count());
    const auto assign_rank = [&](uint32_t rank, NodeId node) {
      primaries[rank] = node;
      ++loads[to_index(node)];
    };
    for (uint32_t rank = 0; rank < rank_count_; ++rank) {
      if (const auto owner = owners_[get_group(rank)]) assign_rank(rank, *owner);
    }
    const std::vector<NodeId>& nodes = topology_.get_nodes();
    uint64_t total_weight = 0;
    for (const NodeId node : nodes) total_weight += get_weight(node);
    const auto has_capacity = [&](NodeId node) {
      return loads[to_index(node)] * total_weight < rank_count_ * get_weight(node);
    };
    std::vector<uint32_t> unplaced_ranks;
    for (uint32_t rank = 0; rank < rank_count_; ++rank) {
      if (owners_[get_group(rank)]) continue;
      if (!current_[rank].empty() && has_capacity(current_[rank].front())) {
        assign_rank(rank, current_[rank].front());
      } else {
        unplaced_ranks.push_back(rank);
      }
    }
    for (const uint32_t rank : unplaced_ranks) {
      assign_rank(rank, *std::min_element(nodes.begin(), nodes.end(), [&](NodeId a, NodeId b) {
                    return loads[to_index(a)] * get_weight(b) < loads[to_index(b)] * get_weight(a);
                  }));
    }
    // The metadata shard is small and has no worker, so it never moves.
    primaries.back() = current_.back().empty() ? primaries.front() : current_.back().front();
    return primaries;
  }

 private:
  uint32_t get_group(uint32_t rank) const {
    return groups_.empty() ? uint64_t{rank} * owners_.size() / rank_count_ : groups_.at(rank);
  }

  uint64_t get_weight(NodeId node) const { return weights_[to_index(node)]; }

  void assign_group(uint32_t group, NodeId node) {
    if (owners_[group] || has_group_[to_index(node)]) return;
    owners_[group] = node;
    has_group_[to_index(node)] = true;
  }

  void retain_owners() {
    std::vector<int> group_sizes(owners_.size());
    std::vector<int> replica_counts(owners_.size());
    std::map<std::pair<uint32_t, NodeId>, int> rank_counts;
    for (uint32_t rank = 0; rank < rank_count_; ++rank) {
      if (current_[rank].empty()) continue;
      const uint32_t group = get_group(rank);
      ++group_sizes[group];
      replica_counts[group] += static_cast<int>(current_[rank].size());
      ++rank_counts[{group, current_[rank].front()}];
    }
    // Of two groups on one node, the one that lacks replicas moves: it has to be copied anyway.
    std::vector<std::tuple<int, int, bool, uint32_t, NodeId>> claims;
    for (const auto& [key, rank_count] : rank_counts) {
      const auto [group, node] = key;
      const int missing_replica_count =
          group_sizes[group] * static_cast<int>(topology_.get_copy_count()) - replica_counts[group];
      claims.emplace_back(group_sizes[group] - rank_count,
                          missing_replica_count >= group_sizes[group], to_index(node) != group,
                          group, node);
    }
    std::sort(claims.begin(), claims.end());
    for (const auto& claim : claims) assign_group(std::get<3>(claim), std::get<4>(claim));
  }

  void assign_free_nodes() {
    for (const NodeId node : topology_.get_nodes()) {
      if (to_index(node) < owners_.size()) assign_group(to_index(node), node);
    }
    std::vector<NodeId> used_nodes;
    std::vector<NodeId> free_nodes;
    for (const NodeId node : topology_.get_nodes())
      (has_group_[to_index(node)] ? used_nodes : free_nodes).push_back(node);
    for (uint32_t group = 0; group < owners_.size() && !free_nodes.empty(); ++group) {
      if (owners_[group]) continue;
      used_nodes.push_back(topology_.take_node_of_smallest_domain(free_nodes, used_nodes));
      assign_group(group, used_nodes.back());
    }
  }

  const Topology& topology_;
  const ShardNodes& current_;
  uint32_t rank_count_;
  // Indexed by group.
  std::vector<std::optional<NodeId>> owners_;
  // Indexed by NodeId.
  std::vector<bool> has_group_;
  // Indexed by NodeId: the relative number of ranks that the node should run.
  std::vector<uint32_t> weights_;
  // Indexed by rank, and empty if the groups are equal.
  std::vector<uint32_t> groups_;
};

}  // namespace

std::vector<NodeId> place_ranks(const Topology& topology, const ShardNodes& current) {
  return RankPlacer(topology, current).place_ranks();
}

}  // namespace tidemark
