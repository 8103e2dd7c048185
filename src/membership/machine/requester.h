#pragma once

#include "membership/detection/failure_assessment.h"
#include "membership/machine/proposer.h"

namespace tidemark::membership {

// Repeats what this member needs from the next configuration until one provides it. Requests go to
// the coordinator, and after a delay also to this node's own proposer and to other members, in case
// the coordinator has failed or cannot reach the store.
class Requester {
 public:
  Requester(const NodeView& view, const FailureDetector& detector, const Prober& prober,
            Proposer& proposer)
      : view_(view), detector_(detector), prober_(prober), proposer_(proposer) {}

  void report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate);
  void report_copies_complete(Epoch epoch, bool can_move_ranks, std::string move_obstacle);
  // Only the first call has an effect.
  void report_result(JobResult result);
  // The view has a new record.
  void handle_record();
  void send_due_requests(const FailureAssessment& assessment);

  // Whether a result waits for proof that this node is not isolated.
  bool has_result() const { return result_.has_value(); }
  // The reported result, once this node has turned out to be isolated.
  std::optional<JobResult> get_local_result() const;
  // Whether a request has been waiting for unusually long.
  bool is_delayed() const;

 private:
  ChangeRequest create_request(const FailureAssessment& assessment) const;
  void retract_evictions(const ChangeRequest& request);
  void send_request(NodeId destination, const ChangeRequest& request);

  const NodeView& view_;
  const FailureDetector& detector_;
  const Prober& prober_;
  Proposer& proposer_;
  std::map<Rank, uint32_t> failed_incarnations_;
  std::set<std::pair<Rank, uint32_t>> relocated_incarnations_;
  std::optional<Epoch> copied_epoch_;
  bool can_move_ranks_ = false;
  std::string move_obstacle_;
  std::optional<JobResult> result_;
  // The last time since the result's report at which this node had a majority.
  Duration majority_time_{};
  std::optional<Duration> first_request_time_;
  // The nodes that have been asked for an eviction under the view's record.
  std::set<NodeId> eviction_recipients_;
  Duration send_time_ = kDistantPast;
  size_t sent_item_count_ = 0;
  bool is_blocking_ = false;
  // Whether an eviction started before the failure timeout, and so waits for a whole lease.
  bool is_awaiting_lease_ = false;
};

}  // namespace tidemark::membership
