#include "membership/machine/membership_machine.h"

#include <fmt/format.h>

#include <utility>

#include "common/overloaded.h"

namespace tidemark::membership {
namespace {

// Start-up and exit are on every job's critical path.
constexpr Duration kShortTickInterval = 5ms;
constexpr Duration kShortTickPeriod = 1s;
// Wake-ups are most of an idle node's CPU time, which adds up when a host runs hundreds of nodes.
constexpr Duration kIdleTickInterval = 80ms;
// The rest of a longer tick is time in which this process could not have observed its peers.
constexpr Duration kMaxObservedTick = 100ms;
constexpr Duration kOrdinaryStartTime = 10s;
constexpr Duration kUrgentPollInterval = 250ms;
constexpr const char* kLaterJobReason =
    "the job has ended, and the membership store holds a later one";
// The first record may be outdated. The replies to the first probes then cause another read.
constexpr Duration kFirstRecordSettlingTime = 300ms;
constexpr Duration kIdlePollInterval = 1s;
// A member normally gets a newer record from a peer within this time.
constexpr Duration kRecordDeliveryTimeout = 250ms;
// In a large job, the ring neighbours of an exited node get this long to evict it.
constexpr Duration kMaxExitGrace = 1500ms;
// A node that was evicted during a pause normally learns of it this soon after it resumes.
constexpr Duration kEvictionDiscoveryTimeout = 5s;

// The clones of a virtual machine share a boot ID, so proof needs the same host name too.
ExitEvidence classify_exit_evidence(const LinkStall& stall, bool is_on_same_host) {
  if (is_on_same_host && stall.has_process_exited) return ExitEvidence::proof;
  return is_on_same_host || stall.has_exited ? ExitEvidence::fin : ExitEvidence::refusal;
}

}  // namespace

MembershipMachine::MembershipMachine(MembershipOptions options, MachineHost& host)
    : view_{std::move(options), host} {}

Duration MembershipMachine::get_tick_interval() const {
  const bool is_urgent = termination_ || (is_forming() && view_.now < kShortTickPeriod);
  if (is_urgent) return kShortTickInterval;
  const bool is_idle = view_.is_large_job() && view_.is_member && prober_.get_targets().empty() &&
                       !proposer_.has_requests() && !speed_test_.is_running() &&
                       view_.get_suspicion_timeout() >= 6 * kIdleTickInterval;
  return is_idle ? kIdleTickInterval : kTickInterval;
}

void MembershipMachine::handle_tick(Duration elapsed, std::vector<LinkStall> stalls) {
  if (is_finished_) return;
  const Duration observed = std::min(elapsed, kMaxObservedTick);
  view_.now += observed;
  view_.pauses.advance_time(elapsed);
  if (elapsed >= view_.get_failure_timeout() / 2) long_pause_time_ = view_.now;
  std::erase_if(stalls, [&](const LinkStall& stall) { return !view_.has_member(stall.peer); });
  for (const LinkStall& stall : stalls) {
    if (stall.is_filtered) view_.firewall_time = view_.now;
    const NodeId node = stall.peer.node;
    const Duration grace = termination_ ? 0s : std::min(detector_.get_grace(node), kMaxExitGrace);
    const bool is_exit_suspected =
        view_.is_member ? stall.is_exit_suspected : admission_.indicates_exit(stall);
    if (!is_exit_suspected || stall.duration < grace) continue;
    view_.record_exit_suspect(node, classify_exit_evidence(stall, view_.is_on_same_host(node)));
    prober_.add_target(node);
  }
  lease_.handle_tick(elapsed);
  grantor_.handle_tick(elapsed);
  if (termination_) {
    if (view_.is_member) update_lease_for_termination();
    termination_->handle_tick();
    if (termination_->is_complete()) finish_locally(termination_->get_result());
    return;
  }
  const bool was_paused = elapsed - observed >= view_.get_suspicion_timeout();
  if (was_paused) prober_.handle_pause();
  if (view_.is_member) {
    deliver_fenced_configuration();
    update_protection();
    detector_.handle_tick(stalls, observed);
    detector_.update_targets(requester_.has_result());
    withdrawal_.handle_tick();
    throttling_.handle_tick(link_use_);
    stop_notices_.handle_tick();
  } else if (view_.record) {
    admission_.handle_tick(was_paused);
  } else if (is_forming()) {
    formation_.handle_tick();
  }
  if (view_.record) speed_test_.handle_tick();
  prober_.send_due_probes();
  advance_state();
}

// Unless the store has recorded the end, the other members may continue the job and evict this
// node. A node without a lease may have been evicted earlier.
void MembershipMachine::update_lease_for_termination() {
  const bool is_recorded = get_recorded_end().has_value();
  if (!is_recorded) grantor_.send_final_grants();
  if (termination_->is_member_until_end() ||
      (get_remaining_lease() > 0s && (is_recorded || lease_.has_final_quorum()))) {
    lease_.remove_deadline();
  }
}

void MembershipMachine::handle_message(Member source, const Message& message) {
  const MessageHeader& header = message.header;
  if (is_finished_ || to_index(source.node) >= view_.get_node_count()) return;
  if (view_.record && header.job_id != 0 && header.job_id != view_.record->job_id) return;
  if (termination_) {
    if (view_.is_member && view_.has_member(source))
      lease_.handle_message(source.node, message.body);
    return termination_->handle_message(source, message.body);
  }
  if (!process_termination(source, message) || !process_header(source, message)) return;
  process_body(source, message);
  if (!std::holds_alternative<Heartbeat>(message.body)) advance_state();
}

bool MembershipMachine::process_termination(Member source, const Message& message) {
  if (const auto* end = std::get_if<JobEnd>(&message.body)) {
    // A node that served the job to its end and has started again belongs to a new job.
    const uint64_t listed_incarnation = message.header.recipient_incarnation;
    const bool is_this_job = view_.record || view_.options.eviction_count > 0 ||
                             listed_incarnation == view_.options.self.incarnation ||
                             (listed_incarnation == 0 && message.header.version != 0);
    const bool is_authorized = end->record_version != 0 || view_.has_member(source) ||
                               message.header.version > view_.get_version();
    if (is_this_job && is_authorized) {
      termination_.emplace(view_, JobEnd{end->result, end->record_version});
      termination_->handle_message(source, message.body);
    }
  } else if (std::holds_alternative<StartResult>(message.body)) {
    const bool is_same_state = message.header.version == view_.get_version();
    if (is_same_state && !view_.is_member && !admission_.has_contact()) {
      termination_.emplace(view_, message.body);
    }
  }
  return is_active();
}

bool MembershipMachine::process_header(Member source, const Message& message) {
  const MessageHeader& header = message.header;
  if (const auto* update = std::get_if<RecordUpdate>(&message.body)) {
    process_record(std::make_shared<const JobRecord>(update->record), source.node);
  } else if (const auto* delta = std::get_if<RecordDelta>(&message.body)) {
    if (view_.record && delta->base_version == view_.get_version()) {
      process_record(std::make_shared<const JobRecord>(apply_record_delta(*view_.record, *delta)),
                     source.node);
    }
  }
  if (!is_active()) return false;
  if (header.version > view_.get_version()) {
    const bool is_listed = header.recipient_incarnation == view_.options.self.incarnation;
    if (view_.is_member && !is_listed) {
      finish_evicted();
      return false;
    }
    if (announced_version_ <= view_.get_version()) announcement_time_ = view_.now;
    announced_version_ = std::max(announced_version_, header.version);
    is_announced_member_ = is_listed;
    // The old version in this reply makes the peer send its record.
    if (is_listed) view_.send_datagram(source.node, Heartbeat{});
  } else if (header.version < view_.get_version()) {
    if (view_.is_member && view_.has_member(source)) {
      send_record(source.node, header.version);
    } else if (view_.is_member) {
      view_.send_datagram(source.node, Heartbeat{});
    }
  } else if (view_.get_incarnation(source.node) != 0 && !view_.has_member(source)) {
    // The sender has read the record that lists another incarnation, so it is the later one.
    view_.record_exit_suspect(source.node, ExitEvidence::proof);
  }
  if (view_.has_member(source)) {
    admission_.handle_contact();
    merge_modes(header.modes);
  } else {
    view_.non_member_contact_times[source.node] = view_.now;
  }
  return true;
}

void MembershipMachine::process_body(Member source, const Message& message) {
  const bool is_from_member = view_.has_member(source);
  const bool is_current = view_.is_member && message.header.version == view_.get_version();
  if (view_.is_member && is_from_member)
    process_lease_message(source.node, message.body, is_current);
  const auto send_if_member = [&](NodeId node, const MessageBody& body) {
    if (view_.get_incarnation(node) != 0) view_.send_datagram(node, body);
  };
  std::visit(
      Overloaded{[&](const Heartbeat&) {
                   if (is_from_member) detector_.handle_heartbeat(source.node);
                 },
                 [&](const Announcement& announcement) {
                   if (is_forming())
                     return formation_.handle_announcement(source.node, announcement);
                   // The header makes the sender read the store. Members have already replied.
                   if (!view_.is_member && view_.record)
                     view_.send_datagram(source.node, Heartbeat{});
                 },
                 [&](const AnnouncementReply&) { formation_.handle_reply(source.node); },
                 [&](const Probe& probe) {
                   view_.send_datagram(source.node, ProbeReply{is_protocol_busy_});
                   if (!is_from_member) return;
                   for (const auto& [node, is_stalled] : probe.suspects)
                     send_if_member(node, RelayedProbe{source.node, is_stalled});
                 },
                 [&](const ProbeReply& reply) {
                   if (!is_from_member) return;
                   prober_.handle_reply(source.node);
                   // A firewall that rejects connections makes a running node an exit suspect.
                   view_.exit_suspects.erase(source.node);
                   if (reply.is_protocol_busy) detector_.handle_busy_reply(source.node);
                 },
                 [&](const RelayedProbe& probe) {
                   if (view_.is_member) detector_.handle_relayed_probe(source.node, probe);
                 },
                 [&](const RelayedReply& reply) {
                   if (!is_from_member) return;
                   if (reply.origin == view_.get_node())
                     return prober_.handle_relayed_reply(source.node, reply);
                   send_if_member(reply.origin, reply);
                 },
                 [&](const StallReport& report) {
                   if (view_.is_member && is_from_member)
                     detector_.handle_stall_report(source.node, report);
                 },
                 [&](const LargeProbe& probe) {
                   if (probe.is_reply && view_.is_member) return detector_.handle_large_reply();
                   if (probe.is_reply) return admission_.handle_large_reply(source);
                   view_.send_datagram(source.node, LargeProbe{probe.padding, true});
                   if (view_.is_member && is_from_member) detector_.handle_large_probe(source.node);
                 },
                 [&](const ChangeRequest& request) {
                   if (is_current && is_from_member) proposer_.handle_request(source.node, request);
                 },
                 [&](const JoinRequest&) {
                   if (is_current) proposer_.handle_join_request(source);
                 },
                 [&](const PauseQuery& query) {
                   const Duration paused_time =
                       view_.pauses.get_paused_time(std::chrono::milliseconds(query.window_ms));
                   view_.send_datagram(source.node, PauseReport{to_milliseconds(paused_time)});
                 },
                 [&](const SpeedProbe& probe) { speed_test_.handle_probe(source, probe); },
                 [&](const SpeedQuery&) {
                   if (view_.is_member && is_from_member) throttling_.handle_query(source.node);
                 },
                 [&](const SpeedReport& report) {
                   if (is_from_member) throttling_.handle_report(source.node, report);
                 },
                 [&](const StopNotice& notice) {
                   if (is_from_member) stop_notices_.handle_notice(source, notice);
                 },
                 [&](const PauseReport& report) {
                   if (is_from_member) withdrawal_.handle_report(source.node, report);
                 },
                 [](const auto& /*processed_earlier*/) {}},
      message.body);
}

void MembershipMachine::process_lease_message(NodeId source, const MessageBody& body,
                                              bool is_current) {
  lease_.handle_message(source, body);
  if (const auto* request = std::get_if<LeaseRequest>(&body))
    grantor_.handle_request(source, *request);
  if (!is_current) return;
  if (const auto* revocation = std::get_if<LeaseRevocation>(&body);
      revocation != nullptr && grantor_.revoke_leases(revocation->nodes)) {
    view_.send_datagram(source, LeaseExpiry{revocation->nodes});
  }
  const auto* expiry = std::get_if<LeaseExpiry>(&body);
  proposer_.handle_confirmation(source, expiry != nullptr ? *expiry : LeaseExpiry{});
}

void MembershipMachine::report_stop_signal() {
  lease_.report_stop_signal();
  if (!is_active()) return;
  grantor_.send_final_grants();
  stop_notices_.report_stop_signal();
}

void MembershipMachine::merge_modes(WorkerModes modes) {
  modes.has_restartable |= view_.modes.has_restartable;
  modes.has_non_restartable |= view_.modes.has_non_restartable;
  modes.protection_version = std::max(modes.protection_version, view_.modes.protection_version);
  modes.setup_seconds = std::max(modes.setup_seconds, view_.modes.setup_seconds);
  if (modes == view_.modes) return;
  view_.modes = modes;
  if (!view_.is_member) return;
  for (const NodeId node : view_.get_tree_neighbours()) view_.send_message(node, Heartbeat{});
}

void MembershipMachine::update_protection() {
  merge_modes({.protection_version = protection_.update_version()});
  view_.has_unprotected_rank = protection_.has_unprotected_rank();
}

void MembershipMachine::handle_store_result(const StoreResult& result) {
  if (!is_active()) return;
  store_.handle_result(result);
  if (result.record) process_record(result.record, std::nullopt);
  advance_state();
}

void MembershipMachine::process_record(const std::shared_ptr<const JobRecord>& record,
                                       std::optional<NodeId> source) {
  if (record->version <= std::max(view_.get_version(), formation_.get_lost_version())) return;
  if (view_.record && record->job_id != view_.record->job_id) {
    if (view_.is_member || admission_.has_contact()) {
      return finish_locally({1, kLaterJobReason});
    }
    discard_lost_record();
  }
  const Configuration& configuration = record->configuration;
  if (configuration.state == JobState::ended) return process_ended_record(record);
  if (view_.options.previous_job_id != 0 && record->job_id != view_.options.previous_job_id)
    return finish_locally({1, kLaterJobReason});
  const JobShape shape = get_job_shape(view_.options.layout);
  if (record->shape != shape) {
    return finish_locally(
        {1, fmt::format("node {} was started with {}, but the job in the membership store has {}",
                        to_index(view_.get_node()), describe_shape(shape),
                        describe_shape(record->shape))});
  }
  if (record->proposer_incarnation == view_.options.self.incarnation &&
      !configuration.reason.empty()) {
    view_.host.log_warning(
        fmt::format("epoch {}: {}", to_index(configuration.epoch), configuration.reason));
  }
  if (!configuration.has_member(view_.options.self) &&
      (view_.is_member || record->has_evicted(view_.options.self))) {
    return finish_evicted();
  }
  adopt_record(record, source);
}

void MembershipMachine::process_ended_record(const std::shared_ptr<const JobRecord>& record) {
  const Configuration& configuration = record->configuration;
  if (is_forming() && !configuration.has_member(view_.options.self) &&
      !record->has_evicted(view_.options.self)) {
    return formation_.handle_ended_record(record);
  }
  termination_.emplace(view_,
                       JobEnd{{configuration.exit_status, configuration.reason}, record->version});
}

void MembershipMachine::discard_lost_record() {
  formation_.handle_lost_record(*view_.record);
  view_.record.reset();
  view_.exit_suspects.clear();
  prober_.clear_targets();
}

void MembershipMachine::adopt_record(const std::shared_ptr<const JobRecord>& record,
                                     std::optional<NodeId> source) {
  const Configuration& configuration = record->configuration;
  const std::shared_ptr<const JobRecord> previous = std::exchange(view_.record, record);
  view_.record_time = view_.now;
  if (!previous) first_record_time_ = view_.now;
  if (view_.now - first_record_time_ < kFirstRecordSettlingTime)
    view_.first_epoch = configuration.epoch;
  const bool was_member = std::exchange(view_.is_member, view_.has_member(view_.options.self));
  if (view_.is_member != was_member) {
    if (!previous) store_.cancel_read();
    prober_.clear_targets();
    view_.exit_suspects.erase(view_.get_node());
  }
  for (const Member& member : previous ? previous->configuration.members : configuration.members) {
    if (configuration.has_member(member)) continue;
    view_.exit_suspects.erase(member.node);
    prober_.remove_target(member.node);
    detector_.remove_peer(member.node);
    protection_.handle_eviction();
    if (member.node == view_.get_node()) continue;
    view_.host.retire_peer(member);
    if (!source && view_.is_member) view_.send_datagram(member.node, Heartbeat{});
  }
  std::vector<NodeId> nodes;
  nodes.reserve(configuration.members.size());
  for (const Member& member : configuration.members) nodes.push_back(member.node);
  view_.host.set_store_members(record->version, std::move(nodes));
  if (!view_.is_member) {
    if (view_.get_incarnation(view_.get_node()) != 0) {
      view_.record_exit_suspect(view_.get_node(), ExitEvidence::proof);
    }
    return;
  }
  // A withdrawal that is cancelled is repeated only after further pauses.
  if (record->withdrawing && record->withdrawing->nodes.contains(view_.get_node())) {
    view_.pauses.clear_pauses();
  }
  detector_.handle_record();
  lease_.handle_record();
  grantor_.handle_record();
  proposer_.handle_record();
  requester_.handle_record();
  updated_nodes_.clear();
  delta_recipients_.clear();
  if (source) updated_nodes_.insert(*source);
  if (previous) delta_ = create_record_delta(*previous, *record);
  for (const NodeId node : view_.get_tree_neighbours()) {
    const bool has_previous =
        previous && previous->configuration.has_member({node, view_.get_incarnation(node)});
    send_record(node, has_previous ? previous->version : 0);
  }
  is_delivery_pending_ = true;
  deliver_fenced_configuration();
}

void MembershipMachine::deliver_fenced_configuration() {
  if (grantor_.has_unfenced_partner() || !std::exchange(is_delivery_pending_, false)) return;
  view_.host.deliver_configuration({view_.record, &view_.record->configuration});
}

void MembershipMachine::send_record(NodeId destination, uint64_t version) {
  if (updated_nodes_.contains(destination)) return;
  if (!delta_ || delta_->base_version != version) {
    updated_nodes_.insert(destination);
    view_.send_message(destination, RecordUpdate{*view_.record});
  } else if (delta_recipients_.insert(destination).second) {
    view_.send_message(destination, *delta_);
  }
}

void MembershipMachine::advance_state() {
  if (!is_active()) return;
  const Duration delivery_timeout =
      is_announced_member_ ? kRecordDeliveryTimeout + view_.get_contact_grace() : 0s;
  const bool is_behind = announced_version_ > view_.get_version() &&
                         view_.now - announcement_time_ >= delivery_timeout;
  if (is_behind) store_.poll_store(kUrgentPollInterval);
  if (view_.is_member) {
    advance_member();
  } else {
    advance_non_member();
  }
  const bool needs_store = is_behind || !is_forming() || formation_.needs_store();
  if (is_active() && needs_store) store_.start_due_read();
}

void MembershipMachine::advance_member() {
  FailureAssessment assessment = assess_failures(view_, detector_, prober_, store_);
  const Configuration& configuration = view_.record->configuration;
  if (has_failed_start_ && assessment.evictions.empty() &&
      configuration.state == JobState::active &&
      !has_missing_copies(view_.options.layout, configuration)) {
    assessment.evictions.push_back({view_.get_node(), EvictionCause::failed_start});
  }
  if (refused_epoch_ == configuration.epoch) {
    if (select_refusal_remedy(view_.options.layout, configuration, view_.get_node()) ==
        RefusalRemedy::evict_node) {
      assessment.evictions.push_back({view_.get_node(), EvictionCause::lacks_memory});
    } else {
      assessment.copy_refusal = copy_refusal_;
    }
  }
  assessment.withdrawal = withdrawal_.get_request();
  if (!assessment.withdrawal && !view_.record->withdrawing)
    assessment.withdrawal = throttling_.get_request();
  for (const DrainRequest& drain : drains_) {
    if (assess_drain(view_.options.layout, get_drain_view(), drain).state == DrainState::ready)
      assessment.drains.push_back(drain);
  }
  requester_.send_due_requests(assessment);
  prober_.probe_next_node(assessment.awaited_non_members);
  detected_outage_ = std::move(assessment.outage_reason);
  // The store is how an isolated node learns of its eviction.
  if (detected_outage_ || (!view_.exit_suspects.empty() && !prober_.has_majority())) {
    store_.poll_store(kUrgentPollInterval);
  }
  if (const auto result = requester_.get_local_result()) return finish_locally(*result);
  if (const auto result = proposer_.get_unrecorded_result()) {
    termination_.emplace(view_, JobEnd{*result});
    return;
  }
  if (!store_.can_swap()) return;
  if (auto record = proposer_.plan_record()) store_.swap_record(std::move(*record));
}

void MembershipMachine::advance_non_member() {
  store_.poll_store(kIdlePollInterval);
  if (view_.record && admission_.is_job_lost()) discard_lost_record();
  std::optional<JobResult> start_result;
  if (view_.record) {
    start_result = admission_.get_start_result();
  } else if (is_forming()) {
    start_result = formation_.get_start_result();
    if (start_result && formation_.is_late()) {
      view_.host.log_warning(fmt::format("node {} started after its job had ended with status {}",
                                         to_index(view_.get_node()), start_result->exit_status));
    } else if (start_result && announced_version_ != 0 && !store_.is_available()) {
      start_result->reason = "the running job could not be joined: " + store_.describe_state();
    }
  }
  if (start_result) {
    termination_.emplace(view_, StartResult{*start_result});
  } else if (is_forming() && store_.can_swap()) {
    if (auto record = formation_.plan_record()) store_.swap_record(std::move(*record));
  }
}

void MembershipMachine::finish_locally(const JobResult& result) {
  is_finished_ = true;
  view_.host.deliver_result(result);
}

void MembershipMachine::finish_evicted() {
  is_finished_ = true;
  view_.host.deliver_eviction(infer_network_fault());
}

NetworkFault MembershipMachine::infer_network_fault() const {
  if (view_.now - long_pause_time_ < kEvictionDiscoveryTimeout) return NetworkFault::none;
  return view_.exit_suspects.empty() ? NetworkFault::partition : NetworkFault::connection_reset;
}

void MembershipMachine::report_worker_mode(bool is_restartable, std::chrono::seconds setup_time) {
  if (!is_active()) return;
  merge_modes({.has_restartable = is_restartable,
               .has_non_restartable = !is_restartable,
               .setup_seconds = static_cast<uint32_t>(setup_time.count())});
}

void MembershipMachine::report_protection(bool is_protected) {
  protection_.set_local_state(!is_protected);
  if (is_active()) update_protection();
}

void MembershipMachine::report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate) {
  requester_.report_worker_failure(rank, incarnation, must_relocate);
  advance_state();
}

void MembershipMachine::refuse_copies(Epoch epoch, std::string reason) {
  refused_epoch_ = epoch;
  copy_refusal_ = std::move(reason);
  advance_state();
}

void MembershipMachine::report_copies_complete(Epoch epoch, bool can_move_ranks,
                                               std::string move_obstacle) {
  requester_.report_copies_complete(epoch, can_move_ranks, std::move(move_obstacle));
  advance_state();
}

void MembershipMachine::end_job(JobResult result) {
  if (!is_active()) return;
  if (!view_.is_member) return finish_locally(result);
  requester_.report_result(std::move(result));
  detector_.update_targets(true);
  advance_state();
}

// A start of ordinary length and the back-off of a node that is in contact are not outages.
std::optional<std::string> MembershipMachine::get_admission_delay_reason() const {
  if (is_forming() && view_.now < kOrdinaryStartTime) return std::nullopt;
  if (!store_.is_available()) return store_.describe_state();
  if (is_forming()) return "not all nodes have started";
  const std::vector<NodeId> unreachable_nodes = admission_.get_unreachable_nodes();
  if (unreachable_nodes.empty()) return std::nullopt;
  return "it cannot reach " + describe_nodes(unreachable_nodes);
}

std::optional<std::string> MembershipMachine::get_outage_reason() const {
  if (!is_active()) return std::nullopt;
  if (!view_.is_member) {
    const std::optional<std::string> reason = get_admission_delay_reason();
    if (!reason) return std::nullopt;
    return fmt::format("node {} has not been admitted to the job: {}", to_index(view_.get_node()),
                       *reason);
  }
  if (detected_outage_) return detected_outage_;
  if (requester_.is_delayed()) {
    const std::vector<NodeId>& nodes = proposer_.get_awaited_nodes();
    return "a reconfiguration is waiting: " +
           (nodes.empty() ? store_.describe_state() : "no answer from " + describe_nodes(nodes));
  }
  if (view_.record->configuration.state == JobState::under_replicated) {
    return "too few replicas: only one machine is left, and each shard needs copies on two";
  }
  return std::nullopt;
}

}  // namespace tidemark::membership
