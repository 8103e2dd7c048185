// A lease fences effects outside shared memory; epochs fence the rest (I5). A member's restartable
// workers run only while it has a lease, and a running member is evicted only after its lease has
// expired for good.
//
// The other replicas of any one shard of a member form a *quorum*, whose grants renew its lease. An
// eviction needs a surviving replica of every shard of that member (eviction_guard.h), and so a
// node of every quorum. Each of those first stops granting, and waits until its grants have
// expired.
//
// A withdrawal ends in the opposite order, because a revocation before its swap would suspend a
// healthy node for as long as the store is down. All shards of a withdrawing node are being copied,
// so its only quorum is all of its partners. Each of those enters no later epoch until its grants
// have expired, and no rank starts again without a recovery in which one of them takes part.
//
// Times are real times since the start of the machine, as of the latest tick.
#pragma once

#include "membership/detection/prober.h"

namespace tidemark::membership {

// The other nodes with replicas of the shards that `node` has replicas of.
std::set<NodeId> find_partners(const Configuration& configuration, NodeId node);

// This member's own lease.
class Lease {
 public:
  explicit Lease(const NodeView& view) : view_(view) {}

  void handle_tick(Duration elapsed);
  // The view has a new record, in which this node is a member.
  void handle_record();
  // `source` and this node are members.
  void handle_message(NodeId source, const MessageBody& body);
  // Requires that no rank of this node can ever get a successor.
  void remove_deadline() { is_extended_for_exit_ = true; }
  bool has_deadline() const { return !is_extended_for_exit_; }
  // From now on, an unbroken lease needs no grants of exit suspects that cannot be survivors,
  // because of proof or a final grant. The workers then keep their grace period when all nodes
  // stop.
  void report_stop_signal() { is_stopping_ = true; }
  // Whether each node of some quorum has sent a final grant or has provably exited. If the lease is
  // unbroken, no eviction of this node can then complete.
  bool has_final_quorum() const;
  // The result is negative after the lease has expired.
  Duration get_remaining_time() const;

 private:
  void send_requests();
  void handle_grant(NodeId source, Duration request_time);
  void handle_failed_link();
  bool is_exempt(NodeId node) const;

  const NodeView& view_;
  // Not empty. The first quorum is the one to ask while it answers.
  std::vector<std::set<NodeId>> quorums_{{}};
  Duration now_{};
  // The time of the latest request that has renewed the lease.
  Duration renewal_time_{};
  Duration request_time_ = kDistantPast;
  // The latest request that each node has granted.
  std::map<NodeId, Duration> granted_times_;
  std::set<Member> final_grantors_;
  // The first and the latest of consecutive reports of a failed link.
  Duration first_link_report_time_ = kDistantPast;
  Duration last_link_report_time_ = kDistantPast;
  Duration suspension_end_time_{};
  bool is_extended_for_exit_ = false;
  bool is_stopping_ = false;
};

// This member's grants to the members with which it shares shards.
class LeaseGrantor {
 public:
  LeaseGrantor(const NodeView& view, const Prober& prober) : view_(view), prober_(prober) {}

  void handle_tick(Duration elapsed);
  // The view has a new record, in which this node is a member.
  void handle_record();
  void handle_request(NodeId source, const LeaseRequest& request);
  // Grants nothing to `nodes` until the next record, which either evicts them or makes their
  // eviction fail. Returns whether all earlier grants to them have expired.
  bool revoke_leases(const std::vector<NodeId>& nodes);
  // Whether a node that has withdrawn from the view's record may still have a lease from this one.
  bool has_unfenced_partner() const { return !withdrawn_partners_.empty(); }
  // The first call sends a final grant to each partner whose lease is not revoked. No grant expires
  // from then on.
  void send_final_grants();

 private:
  void grant_pending_requests();
  bool has_grant_expired(NodeId node);
  void remove_fenced_partners();

  const NodeView& view_;
  const Prober& prober_;
  Duration now_{};
  std::set<NodeId> partners_;
  std::set<NodeId> withdrawn_partners_;
  uint64_t completed_copy_count_ = 0;
  std::map<NodeId, LeaseRequest> pending_requests_;
  std::set<NodeId> revoked_nodes_;
  // A grant is dated by the next tick, because `now_` lags by the length of any pause.
  std::set<NodeId> undated_grants_;
  std::map<NodeId, Duration> expiry_times_;
  bool is_stopping_ = false;
};

}  // namespace tidemark::membership
