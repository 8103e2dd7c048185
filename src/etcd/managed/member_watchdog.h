#pragma once

#include <chrono>

#include "etcd/client/etcd_client.h"
#include "etcd/managed/cluster_state.h"
#include "etcd/managed/member_process.h"

namespace tidemark::etcd {

// Sets NodeStatus::is_member_hung while this node's etcd process does not answer, or writes to its
// disk block or fail. It never ends the process, whose vote the quorum may need: the leader removes
// it, or VoterPair restores it.
class MemberWatchdog {
 public:
  // `member_layout` is from ClusterLayout::create_member_layout(). `state` outlives this object.
  MemberWatchdog(const ClusterLayout& member_layout, const EtcdCredentials& credentials,
                 ClusterState& state);

  // Called repeatedly while `member` runs with `identity`. Blocks.
  void check_member(MemberProcess& member, const MemberIdentity& identity);
  // Called while no member runs.
  void reset_checks();

 private:
  ClusterState& state_;
  EtcdClient client_;
  std::chrono::steady_clock::time_point next_check_time_;
  unsigned failure_count_ = 0;
  bool has_answered_ = false;
};

}  // namespace tidemark::etcd
