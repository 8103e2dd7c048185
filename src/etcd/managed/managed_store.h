// The store on etcd members that the job's nodes run.
#pragma once

#include <filesystem>

#include "etcd/client/site_store.h"
#include "membership/planning/membership_options.h"
#include "transport/transport.h"

namespace tidemark {

// Discovery, etcd's client port and etcd's peer port.
inline constexpr unsigned kManagedEtcdPortsPerNode = 3;

struct ManagedEtcdOptions {
  NodeId node{};
  // Indexed by NodeId. Only the hosts are used. Nodes with equal `host` share a host.
  std::vector<NodeAddress> addresses;
  JobKey key{};
  // The same on all nodes. The k-th node of a host (from 0) listens on kManagedEtcdPortsPerNode
  // consecutive ports from first_port + k * kManagedEtcdPortsPerNode.
  uint16_t first_port = 0;
  // An existing local directory, in which a member creates and removes a private subdirectory.
  // Default: the temporary directory.
  std::filesystem::path state_directory;
  // A path, or a name that is searched in PATH.
  std::string executable = "etcd";
  // If not empty, the IP address at which other nodes reach this one after a first contact by name.
  std::string network_address;
  // A member whose node has left the job is replaced after this much silence.
  std::chrono::milliseconds failure_timeout = kRestartableFailureTimeout;
  // If not empty, the file that tells this node's next process which job has ended.
  std::filesystem::path ended_job_path;
  // See JobLayout::domain_indices.
  std::vector<uint32_t> domain_indices;
};

// Runs etcd members on the job's nodes and replaces lost ones. Every node calls this once per
// process, and destroys the store before it exits. The cluster forms in the background; until then
// the store's calls throw StoreUnavailable. Throws std::exception if the executable is unusable,
// a port is in use, or `state_directory` lacks space.
std::shared_ptr<MembershipStore> start_managed_etcd(const ManagedEtcdOptions& options);

}  // namespace tidemark
