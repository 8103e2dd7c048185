#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "etcd/managed/discovery.h"

namespace tidemark::etcd {

// Chooses the initial members. A restarted node cannot tell from its own state that the job has a
// cluster, so the first initial member that answers proposes one only if every node reports that it
// is fresh. With 3 or 5 initial members, the nodes of one host may be silent: they have no quorum
// by themselves. Concurrent proposals cannot both elect a leader, because the quorum of each is a
// majority of the initial members, and a node agrees to one proposal in its life.
class Bootstrap {
 public:
  // The arguments outlive this object.
  Bootstrap(const ClusterLayout& layout, ClusterState& state, Discovery& discovery);

  // Called repeatedly until a view is known. Blocks. Returns what the cluster is waiting for.
  std::string advance_bootstrap();

 private:
  // Updates `pending_nodes_`. Returns why no cluster may be proposed, or nothing.
  std::optional<std::string> survey_nodes(std::vector<NodeId> nodes);

  const ClusterLayout& layout_;
  ClusterState& state_;
  Discovery& discovery_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  // The nodes that have not answered, or one that is not fresh.
  std::vector<NodeId> pending_nodes_;
};

// Delays the etcd process of an initial member until that of the preceding one in `proposal`
// serves, or for a bounded time. A starting etcd queries each peer, and waits 1.1 s for one that is
// starting too.
void wait_for_preceding_member(const ClusterLayout& layout, const EtcdCredentials& credentials,
                               const std::vector<MemberIdentity>& proposal);

}  // namespace tidemark::etcd
