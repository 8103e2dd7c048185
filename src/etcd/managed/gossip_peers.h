#pragma once

#include <cstddef>
#include <vector>

#include "common/identifiers.h"

namespace tidemark::etcd {

// Selects the nodes with which one node gossips. In a large job it keeps a few for as long as they
// answer: a first packet between two hosts costs an address resolution or a tunnel, and thousands
// of them per second delay the job's own first connections.
class GossipPeers {
 public:
  // `nodes` has all nodes of the job in ascending order, including `self`.
  GossipPeers(std::vector<NodeId> nodes, NodeId self);

  // The peers of the next round.
  std::vector<NodeId> select_peers() const;
  // An exchange with `peer` has failed.
  void replace_peer(NodeId peer);

 private:
  std::vector<NodeId> peers_;
  std::vector<NodeId> other_nodes_;
};

// Up to `count` of `nodes`, chosen at random.
std::vector<NodeId> sample_nodes(const std::vector<NodeId>& nodes, size_t count);

}  // namespace tidemark::etcd
