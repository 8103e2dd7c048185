#pragma once

#include "membership/detection/admission.h"
#include "membership/detection/lease.h"
#include "membership/detection/protection_monitor.h"
#include "membership/detection/stop_notices.h"
#include "membership/machine/drain.h"
#include "membership/machine/formation.h"
#include "membership/machine/requester.h"
#include "membership/machine/termination.h"
#include "membership/machine/throttling.h"
#include "membership/machine/withdrawal.h"

namespace tidemark::membership {

// The membership protocol of one incarnation: a single-threaded state machine without I/O or
// clocks. Events go in through these functions, and actions come out through MachineHost. See
// MembershipService for the report_ functions, end_job() and get_outage_reason().
//
// An incarnation forms a job or asks to join one, is then a member, and finally is evicted or
// learns the job's result. It adopts only records that a swap has installed, in version order.
class MembershipMachine {
 public:
  MembershipMachine(MembershipOptions options, MachineHost& host);
  MembershipMachine(const MembershipMachine&) = delete;
  MembershipMachine& operator=(const MembershipMachine&) = delete;

  // `elapsed` is the real time since the previous tick, which may be much longer than requested.
  void handle_tick(Duration elapsed, std::vector<LinkStall> stalls);
  // This process was paused for `length`, until about the latest tick. See PauseMonitor.
  void handle_pause(Duration length) { view_.pauses.record_pause(length); }
  // See ProtocolStatus::is_busy.
  void set_protocol_busy(bool is_busy) { is_protocol_busy_ = is_busy; }
  void set_link_use(const LinkUse& use) { link_use_ = use; }
  void handle_message(Member source, const Message& message);
  void handle_store_result(const StoreResult& result);
  // The job and its store have ended without this node.
  void handle_missed_end(int exit_status) {
    if (is_active()) finish_locally({exit_status, "the job ended while this node was unreachable"});
  }

  void report_worker_mode(bool is_restartable, std::chrono::seconds setup_time = {});
  void report_protection(bool is_protected);
  void report_load_cost(const LoadCost& cost) { view_.load_cost = cost; }
  void report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate = false);
  void report_failed_start() { has_failed_start_ = true; }
  void refuse_copies(Epoch epoch, std::string reason);
  void report_copies_complete(Epoch epoch, bool can_move_ranks, std::string move_obstacle = {});
  void set_drain_requests(std::vector<DrainRequest> requests) { drains_ = std::move(requests); }
  void end_job(JobResult result);
  void report_stop_signal();

  Duration get_tick_interval() const;
  Duration get_failure_timeout() const { return view_.get_failure_timeout(); }
  // Counts from the latest tick.
  Duration get_remaining_lease() const { return lease_.get_remaining_time(); }
  // Whether the job has ended in a way that leaves no successor to any rank of this node.
  bool is_end_final() const { return !lease_.has_deadline(); }
  // Whether the eviction or the result has been delivered. Further events have no effect.
  bool is_finished() const { return is_finished_; }
  // Whether the result is known, and is being passed on.
  bool is_terminating() const { return termination_.has_value(); }
  bool is_job_stopping() const { return is_terminating() || stop_notices_.is_job_stopping(); }
  std::optional<RecordedEnd> get_recorded_end() const {
    return termination_ ? termination_->get_recorded_end() : std::nullopt;
  }
  std::optional<std::chrono::seconds> get_setup_time() const {
    if (view_.modes == WorkerModes{}) return std::nullopt;
    return std::chrono::seconds(view_.modes.setup_seconds);
  }
  std::optional<std::string> get_outage_reason() const;
  DrainView get_drain_view() const { return membership::get_drain_view(view_); }

 private:
  bool is_active() const { return !is_finished_ && !termination_; }
  bool is_forming() const { return !view_.record && view_.options.eviction_count == 0; }

  // Each returns whether the machine is still active.
  bool process_header(Member source, const Message& message);
  bool process_termination(Member source, const Message& message);
  void process_body(Member source, const Message& message);
  void process_lease_message(NodeId source, const MessageBody& body, bool is_current);
  void merge_modes(WorkerModes modes);
  void update_protection();
  void update_lease_for_termination();

  void process_record(const std::shared_ptr<const JobRecord>& record, std::optional<NodeId> source);
  void process_ended_record(const std::shared_ptr<const JobRecord>& record);
  // Returns to the formation, from the admission to a job that no longer exists.
  void discard_lost_record();
  void adopt_record(const std::shared_ptr<const JobRecord>& record, std::optional<NodeId> source);
  // Delivers the view's configuration once, when the nodes that have withdrawn have no lease.
  void deliver_fenced_configuration();
  // Sends the delta if it applies to the destination's `version`, and otherwise the whole record.
  void send_record(NodeId destination, uint64_t version);

  // Takes the actions that the current state calls for.
  void advance_state();
  void advance_member();
  void advance_non_member();
  void finish_locally(const JobResult& result);
  void finish_evicted();
  NetworkFault infer_network_fault() const;
  std::optional<std::string> get_admission_delay_reason() const;

  NodeView view_;
  StoreClient store_{view_};
  Prober prober_{view_};
  Formation formation_{view_, store_};
  SpeedTest speed_test_{view_};
  Admission admission_{view_, prober_, speed_test_};
  FailureDetector detector_{view_, prober_};
  Lease lease_{view_};
  LeaseGrantor grantor_{view_, prober_};
  ProtectionMonitor protection_{view_, prober_};
  Withdrawal withdrawal_{view_};
  Throttling throttling_{view_, speed_test_};
  StopNotices stop_notices_{view_};
  Proposer proposer_{view_, grantor_};
  Requester requester_{view_, detector_, prober_, proposer_};
  std::optional<Termination> termination_;
  std::vector<DrainRequest> drains_;
  Duration first_record_time_{};
  bool is_delivery_pending_ = false;
  bool has_failed_start_ = false;
  // The arguments of refuse_copies().
  std::optional<Epoch> refused_epoch_;
  std::string copy_refusal_;
  // The end of the last pause that may have caused an eviction.
  Duration long_pause_time_ = kDistantPast;
  bool is_finished_ = false;
  bool is_protocol_busy_ = false;
  LinkUse link_use_;
  std::optional<std::string> detected_outage_;
  // The delta from the previous record to the current one.
  std::optional<RecordDelta> delta_;
  // Members that have the current record or have been sent all of it, and those sent `delta_`.
  std::set<NodeId> updated_nodes_;
  std::set<NodeId> delta_recipients_;
  // The highest version in any header, and when it first exceeded the view's.
  uint64_t announced_version_ = 0;
  Duration announcement_time_{};
  // Whether the latest such header listed this incarnation, so that a peer will send the record.
  bool is_announced_member_ = false;
};

}  // namespace tidemark::membership
