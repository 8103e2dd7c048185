#pragma once

#include "etcd/managed/discovery.h"
#include "etcd/managed/member_process.h"

namespace tidemark::etcd {

// Sends the final status of this node, which will adopt no further configuration, to the nodes of
// the voters. Blocks for at most kExchangeTimeout.
void send_final_status(const ClusterLayout& layout, ClusterState& state, Discovery& discovery);

// Restores the quorum of three voters after the loss of two, once every node of the job answers.
//
// As in VoterPair, one empty process takes a lost voter's identity. It can only elect the survivor,
// and receives its log. But that log may lack entries that the lost voters committed, and their
// nodes may have continued the job alone behind a partition. The survivor's node therefore permits
// the restart only if:
// 1. No other node runs a member.
// 2. The survivor has applied every version that a store call has returned to a running process.
//    Calls in progress fail.
// 3. Each member of the job runs, or has sent its final status, without having adopted a later
//    configuration. No such configuration has then acknowledged a commit.
// Each condition rests on authenticated messages, and on no disk, clock or closed connection. A
// node that is killed sends no final status, so the quorum then stays lost.
class QuorumRestorer {
 public:
  // The references outlive this object.
  QuorumRestorer(const ClusterLayout& layout, const EtcdCredentials& credentials,
                 ClusterState& state, Discovery& discovery);

  // Called while this node runs a member. Sets NodeStatus::restoring_identity if that is the only
  // survivor and the conditions hold. Blocks. Throws StoreUnavailable.
  void permit_restart();
  // Called while this node runs no member. If the survivor has permitted it to restart its lost
  // voter, returns `options` with the identities set. Blocks.
  std::optional<MemberOptions> plan_restart(MemberOptions options);

 private:
  // Returns the statuses of all nodes if they answer, have `view`, and only this one runs a member.
  std::optional<StatusMap> survey_nodes(const ClusterView& view);
  bool is_survivor_current(const ClusterView& view, const StatusMap& statuses);

  const ClusterLayout& layout_;
  ClusterState& state_;
  Discovery& discovery_;
  EtcdClient client_;
};

}  // namespace tidemark::etcd
