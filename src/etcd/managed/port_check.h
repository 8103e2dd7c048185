// Finds etcd ports that a firewall blocks. A quorum works without them until the next failure.
#pragma once

#include <condition_variable>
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
  // Waits until all of `ports` have accepted a connection. After `timeout`, describes one that has
  // not. Thread-safe.
  std::optional<std::string> wait_for_ports(const std::set<NodePort>& ports,
                                            std::chrono::milliseconds timeout);

 private:
  struct Failures {
    std::chrono::steady_clock::time_point first_time = std::chrono::steady_clock::now();
    std::chrono::steady_clock::duration duration{};
    unsigned count = 0;
  };

  void record_attempt(NodePort port, bool has_succeeded);
  std::string describe_port(NodePort port) const;

  const ClusterLayout& layout_;
  HostConnector& connector_;
  // When the latest attempt for each port has started, unless one has finished since.
  std::map<NodePort, std::chrono::steady_clock::time_point> attempt_times_;
  // Protects the members that follow it. Only the connector's thread changes them.
  mutable std::mutex mutex_;
  std::condition_variable port_opened_;
  std::set<NodePort> open_ports_;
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
