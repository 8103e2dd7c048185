#pragma once

#include <map>
#include <memory>
#include <vector>

#include "etcd/managed/cluster_state.h"
#include "etcd/managed/gossip_peers.h"
#include "etcd/managed/port_check.h"

namespace tidemark::etcd {

using StatusMap = std::map<NodeId, NodeStatus>;

// Exchanges NodeStatus with other nodes, over TLS with the job's key, and merges what they know
// into `state`. Gossip with random nodes spreads each view, so a node finds the current members
// through any other node, at a constant cost per node. Runs on its own thread.
class Discovery {
 public:
  // `layout` and `state` outlive this object. Throws std::exception if the port is in use.
  Discovery(const ClusterLayout& layout, const JobKey& key, ClusterState& state);
  ~Discovery();

  // Returns the URL of a ConnectProxy that reaches each host at the address that exchanges use.
  const std::string& get_proxy_url() const;
  // Returns the statuses of those of `nodes` that answer in time, each produced during this call.
  // Blocks for at most 1 s per 256 nodes.
  StatusMap exchange_statuses(const std::vector<NodeId>& nodes);
  // Returns to the shortest gossip interval. Thread-safe.
  void accelerate_gossip();
  // Starts an exchange with each of `nodes`, unless this call has started one with it within
  // `interval`. The outcomes become probes in `state`. Thread-safe. Does not block.
  void poll_nodes(std::vector<NodeId> nodes, std::chrono::milliseconds interval);

  // Starts a connection to each of `ports` that has never accepted one. Describes those at which
  // the connections of earlier calls have failed persistently. Thread-safe. Does not block.
  std::vector<std::string> poll_blocked_ports(std::set<NodePort> ports);
  // Connects to each of `ports` that has never accepted a connection, and describes one that has
  // still accepted none after `timeout`. Thread-safe.
  std::optional<std::string> wait_for_ports(const std::set<NodePort>& ports,
                                            std::chrono::milliseconds timeout);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tidemark::etcd
