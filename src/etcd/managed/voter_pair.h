#pragma once

#include <optional>
#include <vector>

#include "etcd/managed/discovery.h"
#include "etcd/managed/log_handover.h"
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
//
// If a voter is lost after that, it is restored once the survivor and the learner both show that
// they know of no promotion. The lost voter may still have committed a swap with the learner alone,
// but no node has used it: ManagedStore returns a new version only after a further write, whose
// replication tells a second member of everything committed before it.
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
  // Returns whether plan_restart() could restore this node's member if it ended now. Two nodes
  // never both get true, because each has set `is_member_hung` before it asks the other. Blocks.
  bool can_restart_hung_member();
  // Returns whether this node is drained, and must end its member now so that another node of its
  // host restarts it. The nodes of two hosts never both get true, because each has cleared
  // `has_complete_log` before it asks the other. It has then renewed its identity, and passed the
  // other arguments to LogHandover::offer_files(). Blocks.
  bool try_begin_handover(const MemberProcess& member, const MemberOptions& options,
                          std::optional<DataDirectory>& offer);

 private:
  // Returns whether every quorum contains this node's member until a promotion is announced.
  // Blocks.
  bool is_in_every_quorum(const NodeStatus& status);
  // Returns whether the survivor, whose node has reported `status`, and its announced learner both
  // know of no promotion. Blocks. Throws StoreUnavailable.
  bool is_promotion_unknown(const NodeStatus& status) const;
  // Returns whether a node of the other host runs a member with a complete log. Blocks.
  bool has_survivor(const ClusterView& view);
  std::vector<NodeId> list_nodes_of_other_hosts(std::vector<NodeId> nodes) const;
  std::optional<MemberOptions> plan_restart_on_two_hosts(MemberOptions options);
  std::optional<MemberOptions> plan_restart_in_reduced_cluster(MemberOptions options);

  const ClusterLayout& layout_;
  const EtcdCredentials credentials_;
  ClusterState& state_;
  Discovery& discovery_;
  EtcdClient client_;
  LogHandover handover_;
  unsigned restart_count_ = 0;
  // Since when this node has found the ports of its host's member free.
  std::optional<std::chrono::steady_clock::time_point> vacancy_time_;
};

}  // namespace tidemark::etcd
