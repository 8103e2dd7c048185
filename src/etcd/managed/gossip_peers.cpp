#include "etcd/managed/gossip_peers.h"

#include <algorithm>
#include <random>

namespace tidemark::etcd {
namespace {

constexpr size_t kGossipFanout = 2;
constexpr size_t kMaxSmallJobNodeCount = 32;
constexpr size_t kRandomPeerCount = 3;

}  // namespace

GossipPeers::GossipPeers(std::vector<NodeId> nodes, NodeId self) {
  const bool is_small_job = nodes.size() <= kMaxSmallJobNodeCount;
  // With the successor, each node is the peer of another one.
  const NodeId successor = nodes[(to_index(self) + 1) % nodes.size()];
  std::erase(nodes, self);
  if (is_small_job) {
    peers_ = std::move(nodes);
    return;
  }
  std::erase(nodes, successor);
  peers_ = sample_nodes(nodes, kRandomPeerCount);
  for (const NodeId peer : peers_) std::erase(nodes, peer);
  peers_.push_back(successor);
  other_nodes_ = std::move(nodes);
}

std::vector<NodeId> GossipPeers::select_peers() const {
  return sample_nodes(peers_, kGossipFanout);
}

void GossipPeers::replace_peer(NodeId peer) {
  const auto position = std::ranges::find(peers_, peer);
  if (position == peers_.end() || other_nodes_.empty()) return;
  std::iter_swap(position, std::ranges::find(other_nodes_, sample_nodes(other_nodes_, 1).front()));
}

std::vector<NodeId> sample_nodes(const std::vector<NodeId>& nodes, size_t count) {
  thread_local std::mt19937 generator{std::random_device()()};
  std::vector<NodeId> sample;
  std::sample(nodes.begin(), nodes.end(), std::back_inserter(sample), count, generator);
  return sample;
}

}  // namespace tidemark::etcd
