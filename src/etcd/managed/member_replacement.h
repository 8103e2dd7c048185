#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>

#include "etcd/client/etcd_client.h"
#include "etcd/managed/discovery.h"

namespace tidemark::etcd {

// Acts while this node's member is etcd's leader: publishes the view, and restores the number of
// voters one change at a time, in the order remove, add learner, promote.
//
// A member is lost if its node reports another identity or a hung member, or is the only one of
// four voters that does not answer. It is also lost if its node is outside the job, and refuses
// connections or has been silent for the failure timeout. A node that has withdrawn for shorter
// pauses therefore keeps its vote. The member of a drained node is removed after the promotion of
// its replacement, if there is one. So is a member of a failure domain that has most voters.
class MemberReplacement {
 public:
  // The references outlive this object.
  MemberReplacement(const ClusterLayout& layout, const EtcdCredentials& credentials,
                    ClusterState& state, Discovery& discovery,
                    std::chrono::milliseconds failure_timeout);

  // Called repeatedly while the member runs. Blocks. Returns whether the next call is urgent.
  // Throws std::exception if the member does not answer or refuses a change.
  bool advance_replacement();

 private:
  // Returns nothing unless the local member is the leader.
  std::optional<ClusterView> read_leader_view();
  // Probes the members of the known view. A follower does so too, so that it can act as soon as it
  // is elected.
  void poll_members(std::chrono::milliseconds interval);
  std::vector<ClusterMember> find_live_members(const ClusterView& view) const;
  // A node that answers and shares no host with `members`. The first prefers the failure domains
  // with the fewest members.
  std::optional<MemberIdentity> find_candidate(const std::vector<ClusterMember>& members);
  std::optional<MemberIdentity> probe_candidates(const std::vector<ClusterMember>& members,
                                                 std::vector<NodeId> candidates);
  // Returns whether the nodes of all members have confirmed the announcement. See VoterPair.
  bool announce_promotion(const ClusterView& view, const ClusterMember& learner);
  void advance_learner(const ClusterView& view, const ClusterMember& learner, bool is_lost);
  // Takes one step towards a view without the voters of leaving nodes, of which it has some.
  void remove_leaving_voter(const ClusterView& view, const std::function<bool(NodeId)>& is_leaving);
  // Takes one step towards a view in which no failure domain has most voters. Returns false if
  // there is none.
  bool spread_voters(const ClusterView& view, size_t target_count);
  void remove_member(const ClusterMember& member);

  const ClusterLayout& layout_;
  const EtcdCredentials credentials_;
  ClusterState& state_;
  Discovery& discovery_;
  const std::chrono::milliseconds failure_timeout_;
  EtcdClient client_;
  // By member ID, when this node first polled it. Earlier probes say nothing about the member.
  std::map<uint64_t, std::chrono::steady_clock::time_point> first_poll_times_;
  uint64_t learner_id_ = 0;
  std::chrono::steady_clock::time_point learner_deadline_;
};

}  // namespace tidemark::etcd
