// Membership stores on etcd.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "membership/membership_store.h"
#include "transport/transport.h"

namespace tidemark {

// Empty fields are unused. The files are in PEM format.
struct EtcdCredentials {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  std::string user;
  std::string password;
  // A token that the site has issued, in place of a user.
  std::string token;
  bool verifies_server = true;
  // The HTTP proxy through which the members are reached.
  std::string proxy_url;
};

// Reads the variables that etcdctl reads: ETCDCTL_CACERT, ETCDCTL_CERT, ETCDCTL_KEY, ETCDCTL_USER
// ("name" or "name:password"), ETCDCTL_PASSWORD, ETCDCTL_AUTH_JWT_TOKEN and
// ETCDCTL_INSECURE_SKIP_TLS_VERIFY. Throws std::invalid_argument.
EtcdCredentials read_etcd_credentials_from_environment();

struct EtcdStoreOptions {
  // "http://HOST:PORT", "https://HOST:PORT", "unixs://PATH", or else "HOST:PORT" or "unix://PATH",
  // which use TLS if a file is given or ETCDCTL_INSECURE_TRANSPORT is false.
  std::vector<std::string> endpoints;
  // The register is the key "/tidemark/<job_id>". Each run of a job needs its own ID.
  std::string job_id;
  EtcdCredentials credentials = read_etcd_credentials_from_environment();
};

// Uses the site's etcd cluster. Does not connect. Throws std::exception for invalid options.
std::shared_ptr<MembershipStore> open_etcd_store(const EtcdStoreOptions& options);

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
};

// Runs etcd members on the job's nodes and replaces lost ones. Every node calls this once per
// process, and destroys the store before it exits. The cluster forms in the background; until then
// the store's calls throw StoreUnavailable. Throws std::exception if the executable is unusable,
// a port is in use, or `state_directory` lacks space.
std::shared_ptr<MembershipStore> start_managed_etcd(const ManagedEtcdOptions& options);

}  // namespace tidemark
