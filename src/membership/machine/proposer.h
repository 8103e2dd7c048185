#pragma once

#include <functional>

#include "membership/detection/lease.h"

namespace tidemark::membership {

// Merges the requests that this member has received into the next record. Any member may propose,
// because the store orders proposals; requests go to one coordinator only so that they are batched.
// Requests expire unless they are repeated, so a node that recovers during a store outage stays.
class Proposer {
 public:
  Proposer(const NodeView& view, LeaseGrantor& grantor) : view_(view), grantor_(grantor) {}

  // Requests must refer to the view's record.
  void handle_request(NodeId origin, const ChangeRequest& request);
  void handle_join_request(const Member& member);
  // The member `node` has sent a message that refers to the view's record. See eviction_guard.h.
  void handle_confirmation(NodeId node, const LeaseExpiry& expiry);
  // The view has a new record, which voids all requests.
  void handle_record();

  bool has_requests() const { return !requests_.empty() || !joins_.empty(); }
  // The successor of the view's record, if one is due. Asks the nodes that an eviction awaits.
  std::optional<JobRecord> plan_record();
  // The nodes whose confirmation the latest plan_record() lacked.
  const std::vector<NodeId>& get_awaited_nodes() const { return awaited_nodes_; }
  // The job's result, once the store has failed to record it in time.
  std::optional<JobResult> get_unrecorded_result() const;

 private:
  template <class Value>
  struct Pending {
    Value value;
    Duration first_time{};
    Duration last_time{};
  };

  void remove_expired_requests();
  // Returns the job's result if the requests together report the exit of every copy of a shard.
  std::optional<JobResult> find_loss_result() const;
  // Whether `eviction` is of a silent node whose host has members that no request names yet.
  bool may_precede_host_failure(const Eviction& eviction) const;
  bool is_change_due() const;
  void add_evictions(MembershipChange& change, std::vector<std::string>& reasons) const;
  JobRecord plan_end(const JobResult& result) const;
  JobRecord plan_suspension_record(const std::vector<NodeId>& suspects) const;
  // Sets `awaited_nodes_`, and asks them to confirm the epoch and the end of the suspects' leases.
  void request_confirmations(const std::vector<NodeId>& suspects);
  // The members that have confirmed the epoch, and the expiry of their grants to `leaseholders`.
  std::set<NodeId> find_confirmed_nodes(const std::set<NodeId>& leaseholders) const;
  void request_revocation(const std::vector<NodeId>& grantors,
                          const std::set<NodeId>& leaseholders);
  bool must_wait_for_eviction() const;
  bool has_exit_proof(NodeId node) const;
  bool has_eviction_request(const std::function<bool(const Eviction&)>& predicate) const;
  // Completes `change` and `reasons`, which have the evictions.
  std::optional<JobRecord> plan_requested_change(MembershipChange change,
                                                 std::vector<std::string> reasons) const;
  bool must_wait_for_store() const;
  JobRecord plan_completion(const ChangeRequest& request) const;
  // Cancels or redirects the epoch's copies, which `node` has refused for `reason`.
  JobRecord plan_refusal(NodeId node, const std::string& reason);
  // `record` has a configuration without the moves that the view's record has planned.
  void record_cancellation(JobRecord& record, const std::string& obstacle) const;
  // `record` has a configuration without the nodes. Returns a part of its reason.
  std::string record_departure(JobRecord& record, const WithdrawingNodes& withdrawing) const;
  // The nodes of the running drain and of the requests that can extend it, if there is one.
  std::optional<std::set<NodeId>> merge_drain_requests();
  // Whether the other members have the memory and the hosts for a drain of `nodes`.
  bool can_spare_nodes(const std::set<NodeId>& nodes) const;
  std::optional<JobRecord> plan_requested_drain();
  std::optional<JobRecord> plan_requested_withdrawal() const;
  std::optional<JobRecord> plan_rebalancing();
  bool is_retry_due(uint32_t cancelled_count) const;
  void keep_cancelled_counts(JobRecord& record) const;
  void record_eviction(JobRecord& record, NodeId node, uint64_t quarantine_ms) const;
  JobRecord create_record(Configuration configuration, const MembershipChange& change) const;

  const NodeView& view_;
  LeaseGrantor& grantor_;
  std::map<NodeId, Pending<ChangeRequest>> requests_;
  // The incarnation that asks to join at each node.
  std::map<NodeId, Pending<uint64_t>> joins_;
  // The time at which each node that was once evicted was first seen as a member again.
  std::map<NodeId, Duration> rejoin_times_;
  // For each member that has confirmed the epoch, the nodes whose leases it has ended.
  std::map<NodeId, std::set<NodeId>> confirmations_;
  std::vector<NodeId> awaited_nodes_;
  // The nodes that have refused copies since a shard has been lacking one.
  std::set<NodeId> full_nodes_;
  Duration revocation_time_ = kDistantPast;
  // When no request could extend the running drain.
  Duration failed_drain_check_time_ = kDistantPast;
  // The first requested result is final.
  std::optional<JobResult> result_;
  Duration result_deadline_{};
  // When the latest record after epoch 1 was adopted.
  Duration change_time_ = kDistantPast;
  bool is_balance_verified_ = false;
};

}  // namespace tidemark::membership
