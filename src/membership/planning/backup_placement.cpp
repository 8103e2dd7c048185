#include "membership/planning/backup_placement.h"

#include <map>
#include <numeric>
#include <tuple>

#include "common/check.h"

namespace tidemark {
namespace {

struct NodeLoad {
  uint32_t rank_count = 0;
  uint32_t backup_count = 0;
  // Shards that have to be copied to this node.
  uint32_t incoming_copy_count = 0;
  bool was_empty = true;
  bool had_ranks = false;
  // How many of this node's shards have a backup on each other node.
  std::map<NodeId, uint32_t> backup_peers;
  // How many of this node's backups have their primary in each failure domain.
  std::map<uint32_t, uint32_t> primary_domains;

  uint32_t count_backups_on(NodeId node) const {
    const auto peer = backup_peers.find(node);
    return peer == backup_peers.end() ? 0 : peer->second;
  }
};

using LinkCost = std::tuple<bool, uint32_t, uint32_t, uint32_t>;

std::vector<NodeId> replace_node(std::vector<NodeId> nodes, size_t index, NodeId node) {
  nodes[index] = node;
  return nodes;
}

class BackupPlacer {
 public:
  BackupPlacer(const Topology& topology, const ShardNodes& current, bool can_rebalance)
      : topology_(topology),
        current_(current),
        can_rebalance_(can_rebalance),
        target_(current.size()),
        loads_(topology.get_node_count()) {}

  ShardNodes place_backups(const std::vector<NodeId>& primaries) {
    const std::vector<size_t> shard_order = assign_primaries(primaries);
    select_active_nodes();
    spans_domains_ = can_span_domains(topology_, active_nodes_);
    for (const size_t shard : shard_order) retain_backups(shard);
    for (uint32_t copy_count = 2; copy_count <= topology_.get_copy_count(); ++copy_count) {
      for (const size_t shard : shard_order) {
        if (target_[shard].size() < copy_count) add_backup(shard, select_backup(shard));
      }
    }
    const auto is_new = [](const NodeLoad& load) {
      return !load.had_ranks && load.rank_count != 0;
    };
    if (can_rebalance_ && std::any_of(loads_.begin(), loads_.end(), is_new)) rebalance_backups();
    return std::move(target_);
  }

 private:
  NodeLoad& get_load(NodeId node) { return loads_[to_index(node)]; }
  // The metadata shard is too small to count as load.
  bool is_metadata(size_t shard) const { return shard + 1 == target_.size(); }
  bool needs_copy(size_t shard, NodeId node) const {
    return std::count(current_[shard].begin(), current_[shard].end(), node) == 0;
  }

  // Returns the last shard of every node, then the one before, and so on. Choosing backups in that
  // order makes each round a permutation of the nodes, and so balances them. The last rank gets the
  // next node, with whose ranks it most likely shares pages (see HomeSelector).
  std::vector<size_t> assign_primaries(const std::vector<NodeId>& primaries) {
    std::vector<uint32_t> rounds(target_.size(), UINT32_MAX);
    for (size_t shard = target_.size(); shard-- > 0;) {
      for (const NodeId node : current_[shard]) get_load(node).was_empty = false;
      target_[shard] = {primaries[shard]};
      if (is_metadata(shard)) continue;
      if (!current_[shard].empty()) get_load(current_[shard].front()).had_ranks = true;
      rounds[shard] = get_load(primaries[shard]).rank_count++;
      if (!current_[shard].empty() && needs_copy(shard, primaries[shard])) {
        ++get_load(primaries[shard]).incoming_copy_count;
      }
    }
    std::vector<size_t> order(target_.size());
    std::iota(order.begin(), order.end(), 0);
    std::stable_sort(order.begin(), order.end(),
                     [&](size_t a, size_t b) { return rounds[a] < rounds[b]; });
    return order;
  }

  // Empty nodes become active only to replace missing nodes, or to supply another machine or
  // domain.
  void select_active_nodes() {
    std::vector<NodeId> empty_nodes;
    std::vector<NodeId> machine_nodes;
    const auto lacks_machine = [&](NodeId node) {
      return machine_nodes.size() < topology_.get_copy_count() &&
             !topology_.contains_machine_of(machine_nodes, node);
    };
    const auto activate_node = [&](NodeId node) {
      active_nodes_.push_back(node);
      if (lacks_machine(node)) machine_nodes.push_back(node);
    };
    for (const NodeId node : topology_.get_nodes()) {
      if (get_load(node).was_empty && get_load(node).rank_count == 0) {
        empty_nodes.push_back(node);
      } else {
        activate_node(node);
      }
    }
    const bool could_span = can_span_domains(topology_, topology_.get_nodes());
    const bool is_initial = current_.back().empty();
    while (!empty_nodes.empty() &&
           (active_nodes_.size() < topology_.get_active_node_count() ||
            (could_span && !is_initial && !can_span_domains(topology_, active_nodes_)))) {
      activate_node(topology_.take_node_of_smallest_domain(empty_nodes, active_nodes_));
    }
    for (const NodeId node : empty_nodes) {
      if (lacks_machine(node)) activate_node(node);
    }
  }

  // Whether `nodes` are in one failure domain, although each shard is to span two.
  bool lacks_second_domain(const std::vector<NodeId>& nodes) const {
    return spans_domains_ && topology_.are_in_one_domain(nodes);
  }

  // Whether the shard still lacks a second domain with `node` as a further replica.
  bool stays_in_one_domain(size_t shard, NodeId node) const {
    return lacks_second_domain(target_[shard]) &&
           topology_.get_domain(node) == topology_.get_domain(target_[shard].front());
  }

  void retain_backups(size_t shard) {
    for (const NodeId node : current_[shard]) {
      const bool is_last_copy = target_[shard].size() + 1 == topology_.get_copy_count();
      if (is_last_copy && stays_in_one_domain(shard, node)) continue;
      if (target_[shard].size() < topology_.get_copy_count() &&
          !topology_.contains_machine_of(target_[shard], node)) {
        add_backup(shard, node);
      }
    }
  }

  void add_backup(size_t shard, NodeId node) {
    target_[shard].push_back(node);
    if (is_metadata(shard)) return;
    ++get_load(node).backup_count;
    if (spans_domains_)
      ++get_load(node).primary_domains[topology_.get_domain(target_[shard].front())];
    ++get_load(target_[shard].front()).backup_peers[node];
    if (needs_copy(shard, node)) ++get_load(node).incoming_copy_count;
  }

  void remove_backup(size_t shard, NodeId node) {
    std::erase(target_[shard], node);
    --get_load(node).backup_count;
    if (spans_domains_)
      --get_load(node).primary_domains[topology_.get_domain(target_[shard].front())];
    auto& peers = get_load(target_[shard].front()).backup_peers;
    if (--peers[node] == 0) peers.erase(node);
  }

  // Lower is better: a new peer while there are few, then the one that would take over the fewest
  // ranks of the primary's failure domain, then the least used, then the nearest.
  LinkCost get_link_cost(NodeId primary, NodeId backup) {
    const std::map<uint32_t, uint32_t>& domains = get_load(backup).primary_domains;
    const auto domain = domains.find(topology_.get_domain(primary));
    const NodeLoad& load = get_load(primary);
    const uint32_t shared_count = load.count_backups_on(backup);
    const uint32_t node_count = topology_.get_node_count();
    return {shared_count == 0 && load.backup_peers.size() >= kMaxBackupPeerCount,
            domain == domains.end() ? 0 : domain->second, shared_count,
            (to_index(backup) + node_count - to_index(primary)) % node_count};
  }

  NodeId select_backup(size_t shard) {
    // If ranks stay where they are, the copy time matters most, so copies use different links.
    const auto get_node_cost = [&](NodeId node) {
      const NodeLoad& load = get_load(node);
      return std::tuple(can_rebalance_ ? load.backup_count : load.incoming_copy_count,
                        can_rebalance_ ? load.incoming_copy_count : load.backup_count,
                        load.rank_count != 0);
    };
    const NodeId primary = target_[shard].front();
    // On a link that is already used, the metadata adds no pair of nodes whose loss ends the job.
    if (is_metadata(shard)) {
      for (const auto& [node, count] : get_load(primary).backup_peers) {
        if (std::ranges::binary_search(topology_.get_nodes(), node) &&
            !topology_.contains_machine_of(target_[shard], node) &&
            !stays_in_one_domain(shard, node))
          return node;
      }
    }
    std::optional<NodeId> best;
    for (const NodeId node : active_nodes_) {
      if (best && get_node_cost(node) > get_node_cost(*best)) continue;
      if (topology_.contains_machine_of(target_[shard], node) || stays_in_one_domain(shard, node))
        continue;
      if (!best || get_node_cost(node) < get_node_cost(*best) ||
          get_link_cost(primary, node) < get_link_cost(primary, *best)) {
        best = node;
      }
    }
    TIDEMARK_CHECK(best.has_value());
    return *best;
  }

  // Terminates because each move lowers the sum of the squared loads.
  void rebalance_backups() {
    for (bool has_moved = true; has_moved;) {
      has_moved = false;
      uint32_t max_count = 0;
      for (const NodeLoad& load : loads_) max_count = std::max(max_count, load.backup_count);
      for (const NodeId node : active_nodes_) {
        if (get_load(node).backup_count + 2 <= max_count) has_moved |= move_backup_to(node);
      }
    }
  }

  // Takes one backup from the most loaded node that has a suitable one.
  bool move_backup_to(NodeId receiver) {
    using Cost = std::pair<int64_t, LinkCost>;
    std::optional<std::tuple<Cost, size_t, NodeId>> best;
    for (size_t shard = 0; !is_metadata(shard); ++shard) {
      const std::vector<NodeId>& nodes = target_[shard];
      for (size_t index = 1; index < nodes.size(); ++index) {
        const NodeId donor = nodes[index];
        const int64_t donor_count = get_load(donor).backup_count;
        if (donor_count < get_load(receiver).backup_count + 2) continue;
        if (topology_.get_machine(donor) != topology_.get_machine(receiver) &&
            topology_.contains_machine_of(nodes, receiver)) {
          continue;
        }
        if (spans_domains_ && lacks_second_domain(replace_node(nodes, index, receiver))) continue;
        const Cost cost{-donor_count, get_link_cost(nodes.front(), receiver)};
        if (!best || cost < std::get<Cost>(*best)) best = {cost, shard, donor};
      }
    }
    if (!best) return false;
    const auto [cost, shard, donor] = *best;
    remove_backup(shard, donor);
    add_backup(shard, receiver);
    return true;
  }

  const Topology& topology_;
  const ShardNodes& current_;
  bool can_rebalance_;
  bool spans_domains_ = false;
  ShardNodes target_;
  // Indexed by NodeId.
  std::vector<NodeLoad> loads_;
  std::vector<NodeId> active_nodes_;
};

}  // namespace

bool can_span_domains(const Topology& topology, const std::vector<NodeId>& nodes) {
  std::map<uint32_t, size_t> node_counts;
  for (const NodeId node : nodes) ++node_counts[topology.get_domain(node)];
  return std::ranges::all_of(
      node_counts, [&](const auto& entry) { return 3 * entry.second <= 2 * nodes.size(); });
}

ShardNodes place_backups(const Topology& topology, const ShardNodes& current,
                         const std::vector<NodeId>& primaries, bool can_rebalance) {
  return BackupPlacer(topology, current, can_rebalance).place_backups(primaries);
}

}  // namespace tidemark
