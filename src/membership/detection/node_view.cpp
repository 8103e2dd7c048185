#include "membership/detection/node_view.h"

#include "protocol/types/member_tree.h"

namespace tidemark::membership {
namespace {

constexpr Duration kDefaultFailureTimeout = 30s;
constexpr Duration kMaxSuspicionTimeout = 1s;
constexpr uint32_t kMaxSmallJobNodeCount = 32;
constexpr Duration kContactGracePerNode = 25ms;
constexpr Duration kMaxContactGrace = 10s;

// The index that `node` has among the members, or would have.
size_t find_index(const std::vector<Member>& members, NodeId node) {
  return std::lower_bound(members.begin(), members.end(), Member{node, 0}) - members.begin();
}

// The members other than `self`, in ring order from its successor, without copying them.
class Ring {
 public:
  Ring(const std::vector<Member>& members, NodeId self)
      : members_(members), first_(find_index(members, self)), size_(members.size()) {
    if (first_ < size_ && members[first_].node == self) {
      ++first_;
      --size_;
    }
  }
  size_t size() const { return size_; }
  NodeId operator[](size_t offset) const {
    return members_[(first_ + offset) % members_.size()].node;
  }

 private:
  const std::vector<Member>& members_;
  size_t first_;
  size_t size_;
};

Message create_message(const NodeView& view, NodeId destination, MessageBody body) {
  if (!view.record) return {{}, std::move(body)};
  return {
      {view.record->job_id, view.record->version, view.get_incarnation(destination), view.modes},
      std::move(body)};
}
// The links through a firewall heal one by one, within this time.
constexpr Duration kFirewallHealingTimeout = 5s;

}  // namespace

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
uint64_t to_milliseconds(Duration duration) { return duration / 1ms; }

uint64_t NodeView::get_incarnation(NodeId node) const {
  if (!record) return 0;
  const std::vector<Member>& members = record->configuration.members;
  const size_t index = find_index(members, node);
  return index < members.size() && members[index].node == node ? members[index].incarnation : 0;
}

bool NodeView::has_member(const Member& member) const {
  return record && record->configuration.has_member(member);
}

std::set<NodeId> NodeView::get_exit_suspects() const {
  std::set<NodeId> nodes;
  for (const auto& entry : exit_suspects) nodes.insert(entry.first);
  return nodes;
}

void NodeView::record_exit_suspect(NodeId node, ExitEvidence evidence) {
  ExitSuspicion& suspicion = exit_suspects.try_emplace(node, ExitSuspicion{now}).first->second;
  suspicion.evidence = std::max(suspicion.evidence, evidence);
}

bool NodeView::has_exit_evidence(NodeId node, ExitEvidence min_evidence) const {
  const auto entry = exit_suspects.find(node);
  return entry != exit_suspects.end() && entry->second.evidence >= min_evidence;
}

bool NodeView::is_on_same_host(NodeId node) const {
  const std::vector<uint32_t>& hosts = options.layout.host_indices;
  return hosts.at(to_index(node)) == hosts[to_index(get_node())];
}

Duration NodeView::get_failure_timeout() const {
  if (options.failure_timeout) return *options.failure_timeout;
  return is_job_restartable() ? kRestartableFailureTimeout : kDefaultFailureTimeout;
}

Duration NodeView::get_restartable_failure_timeout() const {
  return options.failure_timeout ? Duration(*options.failure_timeout) : kRestartableFailureTimeout;
}

Duration NodeView::get_suspicion_timeout() const {
  const Duration timeout = std::min(get_failure_timeout() / 4, kMaxSuspicionTimeout);
  // In a large job, the probes that follow a suspicion add to the load that may have caused it. The
  // shorter failure timeout counts, because it can begin to apply at any time.
  return is_large_job() ? std::max(timeout, get_restartable_failure_timeout() / 4) : timeout;
}

bool NodeView::is_behind_firewall() const { return now - firewall_time < kFirewallHealingTimeout; }

void NodeView::monitor_firewall(NodeId node) const {
  if (!is_on_same_host(node)) host.open_idle_connection({node, get_incarnation(node)});
}

bool NodeView::is_large_job() const { return get_node_count() > kMaxSmallJobNodeCount; }

Duration NodeView::get_contact_grace() const {
  return is_large_job() ? std::min(kContactGracePerNode * get_node_count(), kMaxContactGrace) : 0s;
}

std::vector<NodeId> NodeView::get_ring_neighbours(size_t distance) const {
  const Ring ring(record->configuration.members, get_node());
  std::vector<NodeId> nodes;
  for (size_t index = 0; index < std::min(2 * distance, ring.size()); ++index) {
    nodes.push_back(ring[index % 2 == 0 ? index / 2 : ring.size() - 1 - index / 2]);
  }
  return nodes;
}

std::set<NodeId> NodeView::get_heartbeat_partners() const {
  const std::vector<NodeId> neighbours = get_ring_neighbours();
  std::set<NodeId> nodes(neighbours.begin(), neighbours.end());
  // By the number of earlier nodes on the same host, which no eviction changes.
  std::vector<std::pair<uint32_t, NodeId>> ring;
  std::vector<uint32_t> node_counts(std::ranges::max(options.layout.host_indices) + 1);
  for (NodeId node{0}; to_index(node) < get_node_count(); node = get_next(node)) {
    const uint32_t position = node_counts[options.layout.host_indices[to_index(node)]]++;
    if (node == get_node() || get_incarnation(node) != 0) ring.emplace_back(position, node);
  }
  std::ranges::sort(ring);
  const size_t index =
      std::ranges::find(ring, get_node(), &std::pair<uint32_t, NodeId>::second) - ring.begin();
  for (const size_t offset : {size_t{1}, ring.size() - 1})
    nodes.insert(ring[(index + offset) % ring.size()].second);
  nodes.erase(get_node());
  return nodes;
}

std::vector<NodeId> NodeView::get_tree_neighbours() const {
  const MemberTree tree(record->configuration);
  std::vector<NodeId> nodes = tree.get_children(get_node(), kTreeFanOut);
  if (const auto parent = tree.get_parent(get_node(), kTreeFanOut)) {
    nodes.insert(nodes.begin(), *parent);
  }
  return nodes;
}

std::vector<NodeId> NodeView::get_sample(size_t max_count) const {
  const Ring ring(record->configuration.members, get_node());
  const size_t count = std::min(max_count, ring.size());
  std::vector<NodeId> nodes;
  for (size_t index = 1; index <= count; ++index) {
    nodes.push_back(ring[index * (ring.size() + 1) / (count + 1) - 1]);
  }
  return nodes;
}

bool NodeView::is_drained() const {
  if (!record || !record->drained_nodes.contains(get_node())) return false;
  return options.eviction_count > 0 || record->is_drained_after(get_node(), first_epoch);
}

JobRecord NodeView::create_successor(Configuration configuration) const {
  if (std::string& reason = configuration.reason; reason.size() > kMaxReasonSize)
    reason = reason.substr(0, kMaxReasonSize - 3) + "...";
  return {.version = record->version + 1,
          .job_id = record->job_id,
          .proposer_incarnation = options.self.incarnation,
          .shape = record->shape,
          .configuration = std::move(configuration),
          .evictions = record->evictions,
          .could_move_ranks = record->could_move_ranks,
          .completed_copy_count = record->completed_copy_count,
          .drained_nodes = record->drained_nodes,
          .last_cancelled_drain = record->last_cancelled_drain,
          .drain_epochs = record->drain_epochs,
          .memory_limit_bytes = record->memory_limit_bytes,
          .max_probe_times_ms = record->max_probe_times_ms};
}

void NodeView::send_message(NodeId node, MessageBody body) const {
  host.send_message({node, get_incarnation(node)}, create_message(*this, node, std::move(body)));
}

void NodeView::send_bulk_message(NodeId node, MessageBody body) const {
  host.send_bulk_message({node, get_incarnation(node)},
                         create_message(*this, node, std::move(body)));
}

void NodeView::send_datagram(NodeId node, MessageBody body) const {
  host.send_datagram(node, create_message(*this, node, std::move(body)));
}

}  // namespace tidemark::membership
