#pragma once

#include <vector>

#include "membership/planning/planner.h"

namespace tidemark {

// The members of one configuration and the machines on which they run.
class Topology {
 public:
  // Requires at least one member besides `excluded_nodes`, in ascending order, and each in
  // `layout.host_indices`.
  Topology(const JobLayout& layout, const std::vector<Member>& members,
           const std::set<NodeId>& excluded_nodes = {});

  // The members, in ascending order.
  const std::vector<NodeId>& get_nodes() const { return nodes_; }
  // The size of a vector that is indexed by NodeId.
  uint32_t get_node_count() const { return static_cast<uint32_t>(machines_.size()); }
  // The number of nodes that hold shards while no node is missing.
  uint32_t get_active_node_count() const { return active_node_count_; }
  // The number of replicas, on distinct machines, that each shard should have.
  uint32_t get_copy_count() const { return copy_count_; }
  // See JobLayout::rank_counts.
  const std::vector<uint32_t>& get_rank_counts() const { return rank_counts_; }
  bool is_under_replicated() const { return is_under_replicated_; }
  uint32_t get_machine(NodeId node) const { return machines_[to_index(node)]; }
  bool contains_machine_of(const std::vector<NodeId>& nodes, NodeId node) const;
  uint32_t get_domain(NodeId node) const { return domains_.empty() ? 0 : domains_[to_index(node)]; }
  bool are_in_one_domain(const std::vector<NodeId>& nodes) const;
  // Removes and returns the first of `candidates` whose domain has the fewest of `used_nodes`.
  NodeId take_node_of_smallest_domain(std::vector<NodeId>& candidates,
                                      const std::vector<NodeId>& used_nodes) const;

 private:
  std::vector<NodeId> nodes_;
  std::vector<uint32_t> machines_;
  std::vector<uint32_t> domains_;
  std::vector<uint32_t> rank_counts_;
  uint32_t active_node_count_ = 0;
  uint32_t copy_count_ = 0;
  bool is_under_replicated_ = false;
};

// The nodes that hold each shard, primary first. The last entry is the metadata shard.
using ShardNodes = std::vector<std::vector<NodeId>>;

}  // namespace tidemark
