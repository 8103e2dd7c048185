#pragma once

#include <optional>
#include <vector>

#include "etcd/managed/discovery.h"
#include "etcd/managed/member_process.h"

namespace tidemark::etcd {

// Restores a lost member of a cluster of two voters, which has no quorum to change its member list.
//
// The quorum of two voters is both, so the survivor holds every committed entry. Any node of the
// other host starts an empty process under the lost member's identity and on its ports, which are
// free only if its process has ended. The empty process cannot win an election against the
// survivor's log, and receives that log. No second cluster is created, so a partition only delays.
// A member that is still receiving the log must not be a survivor: see `has_complete_log`.
//
// A job on more hosts has two voters while only two hosts are usable. There, only the lost member's
// own node restarts it. MemberReplacement clears `has_complete_log` before it adds a third voter,
// and Discovery keeps removed members from connecting to the empty process.
class VoterPair {
 public:
  // `member_layout` is from ClusterLayout::create_member_layout(). The references outlive this
  // object.
  VoterPair(const ClusterLayout& member_layout, const EtcdCredentials& credentials,
            ClusterState& state, Discovery& discovery);

  // Called while this node runs no member. If it is to start that of its host, returns `options`
  // with the identities set. Blocks.
  std::optional<MemberOptions> plan_restart(MemberOptions options);
  // Called while this node runs a member. Sets `has_complete_log` when that is one of two voters
  // and has caught up. Blocks. Throws StoreUnavailable until then.
  void verify_log();

 private:
  // Returns whether every quorum contains this node's member until a promotion is announced.
  // Blocks.
  bool is_in_every_quorum(const NodeStatus& status);
  std::optional<MemberOptions> plan_restart_on_two_hosts(MemberOptions options);
  std::optional<MemberOptions> plan_restart_in_reduced_cluster(MemberOptions options);

  const ClusterLayout& layout_;
  const EtcdCredentials credentials_;
  ClusterState& state_;
  Discovery& discovery_;
  EtcdClient client_;
  unsigned restart_count_ = 0;
};

}  // namespace tidemark::etcd
