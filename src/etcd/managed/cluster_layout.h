#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/managed/managed_store.h"

namespace tidemark::etcd {

// One run of an etcd process. A node uses a nonce once, and the nonce is part of the member's peer
// URL, so a process that has lost its state cannot take over an earlier member's Raft identity by
// accident. Only VoterPair does so.
struct MemberIdentity {
  NodeId node{};
  std::string nonce;
  auto operator<=>(const MemberIdentity&) const = default;
};

// The fewest voters that keep a quorum after one failure.
inline constexpr size_t kMinRedundantVoterCount = 3;
// See VoterPair.
inline constexpr size_t kPairVoterCount = 2;

// With this address, etcd listens on all addresses of IPv4 and of IPv6.
inline constexpr const char* kWildcardAddress = "0.0.0.0";

enum class Port : uint8_t { discovery, client, peer };

// What all nodes derive from the node list: hosts, ports and URLs. Immutable.
class ClusterLayout {
 public:
  // Throws std::invalid_argument.
  explicit ClusterLayout(const ManagedEtcdOptions& options);

  NodeId get_self() const { return self_; }
  // All nodes, in ascending order.
  const std::vector<NodeId>& get_nodes() const { return nodes_; }
  const std::string& get_host(NodeId node) const { return hosts_.at(to_index(node)); }
  // See JobLayout::domain_indices.
  const std::vector<uint32_t>& get_domain_indices() const { return domain_indices_; }
  bool is_first_on_host() const;
  uint16_t get_port(NodeId node, Port port) const;

  // The nodes that may be initial members: see select_initial_nodes().
  const std::vector<NodeId>& get_initial_nodes() const { return initial_nodes_; }
  size_t get_target_voter_count() const { return initial_nodes_.size(); }
  // The job has two hosts. See VoterPair.
  bool has_voter_pair() const { return initial_nodes_.size() == kPairVoterCount; }
  // The layout of the node whose ports a member on this node uses: with a voter pair the initial
  // member on this host, and otherwise this node.
  ClusterLayout create_member_layout() const;

  // See ManagedEtcdOptions.
  const std::string& get_network_address() const { return network_address_; }
  // Returns the IP address of this node if all hosts are loopback addresses, and otherwise
  // kWildcardAddress.
  const std::string& get_listen_address() const { return listen_address_; }
  // Listens on a port of this node. Throws std::system_error.
  FileDescriptor open_port(Port port) const;
  std::string get_listen_url(Port port) const;
  std::string get_client_url(NodeId node) const;
  std::string get_peer_url(const MemberIdentity& identity) const;
  // The inverse of get_peer_url(). Throws std::invalid_argument.
  MemberIdentity parse_peer_url(const std::string& url) const;
  // Returns the node and the number of the client or peer port with `authority`, "HOST:PORT".
  std::optional<std::pair<NodeId, uint16_t>> find_member_port(const std::string& authority) const;

 private:
  NodeId self_;
  std::vector<NodeId> nodes_;
  std::vector<std::string> hosts_;
  std::vector<uint32_t> domain_indices_;
  std::vector<uint16_t> first_ports_;
  std::vector<NodeId> initial_nodes_;
  std::string network_address_;
  std::string listen_address_;
};

// Returns the IP address that stands for `host` in peer URLs. A member that joins resolves those
// URLs, and would fail without a name server. A name therefore gets an address in the discard-only
// prefix 100::/64, which the ConnectProxy maps back to it.
std::string get_peer_address(const std::string& host);

// "<node>-<nonce>", the member's name in etcd.
std::string get_member_name(const MemberIdentity& identity);

}  // namespace tidemark::etcd
