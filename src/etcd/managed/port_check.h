// Finds etcd ports that a firewall blocks. A quorum works without them until the next failure.
#pragma once

#include <mutex>

#include "etcd/managed/cluster_layout.h"
#include "etcd/managed/host_connector.h"

namespace tidemark::etcd {

using NodePort = std::pair<NodeId, Port>;

// Connects to each port until one attempt has succeeded.
class PortCheck {
 public:
  // The arguments outlive this object.
  PortCheck(const ClusterLayout& layout, HostConnector& connector)
      : layout_(layout), connector_(connector) {}

  // Starts an attempt for each of `ports` that has accepted none, and discards the failures of all
  // other ports. Called on the connector's thread.
  void start_attempts(const std::set<NodePort>& ports);
  // Describes the ports at which at least `min_count` attempts have failed, over at least
  // `min_duration`. Thread-safe.
  std::vector<std::string> describe_failures(unsigned min_count,
                                             std::chrono::seconds min_duration) const;

 private:
  struct Failures {
    std::chrono::steady_clock::time_point first_time = std::chrono::steady_clock::now();
    std::chrono::steady_clock::duration duration{};
    unsigned count = 0;
  };

  void record_attempt(NodePort port, bool has_succeeded);

  const ClusterLayout& layout_;
  HostConnector& connector_;
  std::set<NodePort> open_ports_;
  // Protects `failures_`.
  mutable std::mutex mutex_;
  std::map<NodePort, Failures> failures_;
};

// Listens on this node's ports in place of a store, for `tidemark doctor`.
class PortSurvey {
 public:
  // Throws std::exception if a port is in use.
  explicit PortSurvey(const ManagedEtcdOptions& options);

  // Describes the unreachable ports of `nodes`, each of which has a PortSurvey. Blocks.
  std::vector<std::string> find_blocked_ports(const std::vector<NodeId>& nodes) const;

 private:
  const ClusterLayout layout_;
  std::vector<FileDescriptor> listeners_;
};

}  // namespace tidemark::etcd
