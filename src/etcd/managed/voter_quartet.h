#pragma once

#include "etcd/managed/discovery.h"
#include "etcd/managed/member_process.h"

namespace tidemark::etcd {

// Restores the quorum of four voters after two of them are lost, once the node of either returns.
// See ClusterLayout::has_voter_quartet().
//
// Any two quorums of three share two members, so one member may forget its log and its vote. That
// node starts an empty process under the lost identity, and the leader then replaces the other lost
// voter as usual. The argument needs a fixed member list, and only one such process. QuartetStatus
// spreads by gossip, and ensures both:
//
// - All four must be in `verified_voters`, so none still counts a quorum among three.
// - Two other voters' nodes must have only the lost voter in `released_voters`. A restart puts its
// voter there, and a leader puts a voter there on three nodes before it requests its removal. The
// set only grows while the list lasts, so the leader also replaces a released voter that runs.
class VoterQuartet {
 public:
  // The references outlive this object.
  VoterQuartet(const ClusterLayout& layout, const EtcdCredentials& credentials, ClusterState& state,
               Discovery& discovery);

  // Called while this node runs no member. If it is to restart its lost voter, returns `options`
  // with the identities set. Blocks.
  std::optional<MemberOptions> plan_restart(MemberOptions options);
  // Called while this node runs a member. Adds it to `verified_voters`. Blocks. Throws
  // StoreUnavailable until the member has applied the list.
  void verify_member();

 private:
  // The statuses of those other nodes of `voters` that run their member and know the same list.
  StatusMap query_survivors(const std::vector<MemberIdentity>& voters);

  const ClusterLayout& layout_;
  const EtcdCredentials credentials_;
  ClusterState& state_;
  Discovery& discovery_;
  EtcdClient client_;
};

}  // namespace tidemark::etcd
