#include "membership/machine/proposer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "membership/planning/eviction_guard.h"

namespace tidemark::membership {
namespace {

constexpr Duration kRequestLifetime = 350ms;
// Monitors of simultaneous failures time out up to one heartbeat interval apart.
constexpr Duration kTimeoutBatchingDelay = 100ms;
// While a silent node's host has members that nobody accuses. An idle member of a large job sends
// its heartbeats less often.
constexpr Duration kHostBatchingDelay = 300ms;
constexpr Duration kJoinBatchingDelay = 250ms;
// Keeps the restart of moved ranks out of the step that a recovery has already delayed.
constexpr Duration kMoveDelayAfterChange = 2s;
// Each attempt copies shards and holds ranks, so this delay doubles up to about an hour.
constexpr Duration kFirstMoveRetryDelay = 15s;
constexpr uint32_t kMaxMoveRetryDoublingCount = 8;
constexpr Duration kStoreRestorationTimeout = 30s;
// Fallback proposers wait longer, so that during a store outage only the coordinator decides.
constexpr Duration kResultRecordingTimeout = 2s;
constexpr Duration kFallbackDelay = 1s;
// Each such period as a member cancels one earlier eviction in a node's back-off.
constexpr Duration kEvictionDecayPeriod = 60s;

std::string describe_eviction(NodeId origin, const Eviction& eviction) {
  const double detection_seconds = static_cast<double>(eviction.detection_ms) / 1000;
  const std::string prefix = fmt::format("evicted node {}", to_index(eviction.node));
  if (eviction.cause == EvictionCause::exited) {
    return fmt::format("{} (its process has exited; detected by node {} without a timeout)", prefix,
                       to_index(origin));
  }
  if (eviction.cause == EvictionCause::closed) {
    return fmt::format(
        "{} (its connections have closed and its lease has expired; detected by node {})", prefix,
        to_index(origin));
  }
  if (eviction.cause == EvictionCause::failed_start) return prefix + " (it cannot start a rank)";
  if (eviction.cause == EvictionCause::lacks_memory)
    return prefix + " (it lacks the memory for its replicas; see --memory-limit)";
  if (eviction.cause == EvictionCause::timeout) {
    return fmt::format("{} (no answer to node {} for {:.2f} s)", prefix, to_index(origin),
                       detection_seconds);
  }
  return fmt::format("{} (its link to node {} made no progress for {:.2f} s)", prefix,
                     to_index(eviction.peer), detection_seconds);
}

template <class Value>
bool add_if_absent(std::vector<Value>& values, Value value) {
  if (std::find(values.begin(), values.end(), value) != values.end()) return false;
  values.push_back(value);
  return true;
}

}  // namespace

void Proposer::handle_request(NodeId origin, const ChangeRequest& request) {
  remove_expired_requests();
  if (request.get_item_count() == 0) {
    requests_.erase(origin);
    return;
  }
  auto& pending =
      requests_.try_emplace(origin, Pending<ChangeRequest>{{}, view_.now}).first->second;
  pending.value = request;
  pending.last_time = view_.now;
  const std::optional<JobResult> result = request.result ? request.result : find_loss_result();
  if (!result) return;
  const Duration deadline =
      view_.now + kResultRecordingTimeout + request.fallback_index * kFallbackDelay;
  result_deadline_ = result_ ? std::min(result_deadline_, deadline) : deadline;
  if (!result_) result_ = result;
}

std::optional<JobResult> Proposer::find_loss_result() const {
  std::set<NodeId> exited_nodes;
  for (const auto& [origin, request] : requests_) {
    for (const Eviction& eviction : request.value.evictions) {
      // An isolated node must not end while it has a lease, which its exit would extend.
      const bool has_stayed_closed =
          eviction.cause == EvictionCause::closed && !requests_.contains(eviction.node) &&
          eviction.detection_ms >= to_milliseconds(view_.get_lease_length());
      if (eviction.cause == EvictionCause::exited || has_stayed_closed)
        exited_nodes.insert(eviction.node);
    }
  }
  if (exited_nodes.empty()) return std::nullopt;
  const Configuration& configuration = view_.record->configuration;
  const std::optional<ShardId> shard = find_confined_shard(configuration, exited_nodes);
  if (!shard) return std::nullopt;
  return JobResult{1,
                   fmt::format("every copy of {} was lost", describe_shard(configuration, *shard))};
}

void Proposer::handle_join_request(const Member& member) {
  if (view_.get_incarnation(member.node) != 0 || view_.record->has_evicted(member)) return;
  remove_expired_requests();
  auto& pending = joins_.try_emplace(member.node, Pending<uint64_t>{0, view_.now}).first->second;
  pending.value = member.incarnation;
  pending.last_time = view_.now;
}

void Proposer::handle_confirmation(NodeId node, const LeaseExpiry& expiry) {
  confirmations_[node].insert(expiry.nodes.begin(), expiry.nodes.end());
}

void Proposer::handle_record() {
  requests_.clear();
  joins_.clear();
  result_.reset();
  confirmations_ = {{view_.get_node(), {}}};
  awaited_nodes_.clear();
  is_balance_verified_ = false;
  if (!full_nodes_.empty() &&
      !has_missing_copies(view_.options.layout, view_.record->configuration))
    full_nodes_.clear();
  if (view_.record->configuration.epoch != Epoch{1}) change_time_ = view_.now;
  for (const auto& [node, history] : view_.record->evictions) {
    if (view_.get_incarnation(node) == 0) {
      rejoin_times_.erase(node);
    } else {
      rejoin_times_.try_emplace(node, view_.now);
    }
  }
}

void Proposer::remove_expired_requests() {
  const auto has_expired = [&](const auto& entry) {
    return view_.now - entry.second.last_time > kRequestLifetime;
  };
  std::erase_if(requests_, has_expired);
  std::erase_if(joins_, has_expired);
}

std::optional<JobResult> Proposer::get_unrecorded_result() const {
  return view_.now >= result_deadline_ ? result_ : std::nullopt;
}

std::optional<JobRecord> Proposer::plan_record() {
  remove_expired_requests();
  awaited_nodes_.clear();
  const Configuration& current = view_.record->configuration;
  if (result_) return plan_end(*result_);
  for (const auto& [origin, request] : requests_) {
    if (request.value.copy_refusal) return plan_refusal(origin, *request.value.copy_refusal);
  }
  // Any other successor would discard the finished copies.
  for (const auto& [origin, request] : requests_) {
    if (request.value.are_copies_complete && !must_wait_for_store() && !must_wait_for_eviction())
      return plan_completion(request.value);
  }
  MembershipChange change{.can_move_ranks = view_.is_job_restartable()};
  std::vector<std::string> reasons;
  add_evictions(change, reasons);
  if (const std::vector<NodeId>& suspects = change.evicted_nodes; !suspects.empty()) {
    if (needs_suspension(current, suspects)) return plan_suspension_record(suspects);
    request_confirmations(suspects);
    if (!awaited_nodes_.empty()) return std::nullopt;
  }
  if (is_change_due()) return plan_requested_change(std::move(change), std::move(reasons));
  if (auto record = plan_requested_drain()) return record;
  if (auto record = plan_requested_withdrawal()) return record;
  return plan_rebalancing();
}

JobRecord Proposer::plan_end(const JobResult& result) const {
  Configuration ended = view_.record->configuration;
  ended.epoch = get_next(ended.epoch);
  ended.state = JobState::ended;
  ended.exit_status = result.exit_status;
  ended.reason = result.reason;
  return view_.create_successor(std::move(ended));
}

JobRecord Proposer::plan_suspension_record(const std::vector<NodeId>& suspects) const {
  Configuration next = plan_suspension(view_.options.layout, view_.record->configuration);
  next.reason = fmt::format("suspended commits: {} may have failed", describe_nodes(suspects));
  JobRecord record = create_record(std::move(next), {});
  record.has_failed_link = has_eviction_request([](const Eviction& eviction) {
    return eviction.is_deferrable() || eviction.cause == EvictionCause::closed;
  });
  return record;
}

bool Proposer::has_eviction_request(const std::function<bool(const Eviction&)>& predicate) const {
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.value.evictions, predicate);
  });
}

bool Proposer::has_exit_proof(NodeId node) const {
  return has_eviction_request([&](const Eviction& eviction) {
    return eviction.node == node && eviction.cause == EvictionCause::exited;
  });
}

void Proposer::request_confirmations(const std::vector<NodeId>& suspects) {
  // The workers of an exited node have exited too.
  std::set<NodeId> running_nodes(suspects.begin(), suspects.end());
  std::erase_if(running_nodes, [&](NodeId node) { return has_exit_proof(node); });
  awaited_nodes_ = find_unconfirmed_survivors(view_.record->configuration, suspects,
                                              find_confirmed_nodes(running_nodes));
  request_revocation(awaited_nodes_, running_nodes);
}

std::set<NodeId> Proposer::find_confirmed_nodes(const std::set<NodeId>& leaseholders) const {
  std::set<NodeId> nodes;
  for (const auto& [node, expired_nodes] : confirmations_) {
    if (std::ranges::includes(expired_nodes, leaseholders)) nodes.insert(node);
  }
  return nodes;
}

// A node that lacks the record is sent it, and confirms a repeated request.
void Proposer::request_revocation(const std::vector<NodeId>& grantors,
                                  const std::set<NodeId>& leaseholders) {
  const LeaseRevocation revocation{{leaseholders.begin(), leaseholders.end()}};
  const bool is_due = !grantors.empty() && view_.now - revocation_time_ >= kTickInterval;
  if (is_due) revocation_time_ = view_.now;
  for (const NodeId node : grantors) {
    if (node != view_.get_node()) {
      if (is_due) view_.send_datagram(node, revocation);
    } else if (grantor_.revoke_leases(revocation.nodes)) {
      handle_confirmation(node, {revocation.nodes});
    }
  }
}

// Resuming would cancel the eviction, which may be waiting for a lease, and the link would fail
// again.
bool Proposer::must_wait_for_eviction() const {
  return view_.record->has_failed_link && view_.now - change_time_ < 2 * view_.get_lease_length();
}

bool Proposer::must_wait_for_store() const {
  return view_.now - change_time_ < kStoreRestorationTimeout &&
         view_.host.is_store_restoring(view_.record->configuration.members);
}

JobRecord Proposer::plan_completion(const ChangeRequest& request) const {
  const std::optional<WithdrawingNodes>& withdrawing = view_.record->withdrawing;
  // The target must be the one that was copied.
  const bool can_move_ranks =
      request.can_move_ranks && (withdrawing || view_.record->could_move_ranks);
  const bool is_leaving = withdrawing && can_move_ranks;
  JobRecord record = view_.create_successor(
      plan_completed_copies(view_.options.layout, view_.record->configuration, can_move_ranks,
                            is_leaving ? withdrawing->nodes : std::set<NodeId>{}));
  if (view_.record->configuration.has_joining_replicas()) ++record.completed_copy_count;
  record.configuration.reason = "all shard copies are complete";
  record.has_unfenced_nodes = is_leaving;
  if (is_leaving) record.configuration.reason += "; " + record_departure(record, *withdrawing);
  if (has_shard_in_one_domain(view_.options.layout, record.configuration))
    record.configuration.reason += "; a shard has all copies in one failure domain";
  if (!can_move_ranks && (!view_.record->configuration.moving_ranks.empty() ||
                          (withdrawing && withdrawing->is_drain()))) {
    record_cancellation(record, request.move_obstacle.empty()
                                    ? "a rank has neither checkpoints nor TDM_RESTARTABLE"
                                    : request.move_obstacle);
  }
  return record;
}

bool Proposer::is_retry_due(uint32_t cancelled_count) const {
  return cancelled_count == 0 ||
         view_.now - change_time_ >=
             kFirstMoveRetryDelay *
                 (1 << std::min(cancelled_count - 1, kMaxMoveRetryDoublingCount));
}

void Proposer::keep_cancelled_counts(JobRecord& record) const {
  record.cancelled_rebalancing_count = view_.record->cancelled_rebalancing_count;
  record.cancelled_withdrawal_count = view_.record->cancelled_withdrawal_count;
}

bool Proposer::may_precede_host_failure(const Eviction& eviction) const {
  if (eviction.cause != EvictionCause::timeout) return false;
  const std::vector<uint32_t>& hosts = view_.options.layout.host_indices;
  const uint32_t host = hosts.at(to_index(eviction.node));
  if (host == hosts[to_index(view_.get_node())]) return false;
  return std::ranges::any_of(view_.record->configuration.members, [&](const Member& member) {
    return hosts[to_index(member.node)] == host &&
           !has_eviction_request([&](const Eviction& other) { return other.node == member.node; });
  });
}

bool Proposer::is_change_due() const {
  for (const auto& [origin, request] : requests_) {
    if (!request.value.failed_ranks.empty()) return true;
    for (const Eviction& eviction : request.value.evictions) {
      if (eviction.is_exit_presumed()) return true;
      const Duration age = view_.now - request.first_time;
      if (age >= kHostBatchingDelay ||
          (age >= kTimeoutBatchingDelay && !may_precede_host_failure(eviction))) {
        return true;
      }
    }
  }
  const bool is_fully_replicated = view_.record->configuration.shards.front().replicas.size() >=
                                   view_.options.layout.replica_count;
  if (is_fully_replicated && view_.now - change_time_ < kMoveDelayAfterChange) return false;
  // A join alone is no reason to restart the copies that are in progress. But an epoch with moving
  // ranks lasts for as long as one of them does not commit.
  const Configuration& current = view_.record->configuration;
  return std::any_of(joins_.begin(), joins_.end(),
                     [&](const auto& entry) {
                       return view_.now - entry.second.first_time >= kJoinBatchingDelay;
                     }) &&
         (!current.is_transitional() || !current.moving_ranks.empty());
}

// Of two nodes that suspect each other, only one is evicted. A deferrable eviction is made
// alone, because any other may remove an end of the failed link, or the only other copy of a shard.
void Proposer::add_evictions(MembershipChange& change, std::vector<std::string>& reasons) const {
  std::vector<NodeId>& evicted = change.evicted_nodes;
  for (const bool is_deferrable_pass : {false, true}) {
    for (const auto& [origin, request] : requests_) {
      if (std::count(evicted.begin(), evicted.end(), origin) != 0) continue;
      for (const Eviction& eviction : request.value.evictions) {
        if (eviction.is_deferrable() != is_deferrable_pass) continue;
        if (is_deferrable_pass && !evicted.empty()) return;
        if (add_if_absent(evicted, eviction.node)) {
          reasons.push_back(describe_eviction(origin, eviction));
        }
      }
    }
  }
}

std::optional<JobRecord> Proposer::plan_requested_change(MembershipChange change,
                                                         std::vector<std::string> reasons) const {
  for (const auto& [origin, request] : requests_) {
    for (const Rank rank : request.value.relocated_ranks)
      add_if_absent(change.relocated_ranks, rank);
    for (const Rank rank : request.value.failed_ranks) {
      if (add_if_absent(change.failed_ranks, rank)) {
        reasons.push_back(fmt::format("the worker of rank {} failed on node {}", to_index(rank),
                                      to_index(origin)));
      }
    }
  }
  std::vector<NodeId> joining_nodes;
  for (const auto& [node, join] : joins_) {
    change.joining_members.push_back({node, join.value});
    joining_nodes.push_back(node);
  }
  if (!joining_nodes.empty()) reasons.push_back(describe_nodes(joining_nodes) + " joined");
  auto next = plan_change(view_.options.layout, view_.record->configuration, change);
  if (!next) return std::nullopt;
  // A job that has resumed must survive the next failure, and so must its store.
  const bool is_store_restoring = view_.host.is_store_restoring(next->members);
  // Missing replicas must not wait for a move, which waits for a checkpoint of each moving rank.
  // plan_rebalancing() does the rest.
  if (next->is_degraded || has_missing_copies(view_.options.layout, *next) || is_store_restoring) {
    change.can_move_ranks = false;
    next = plan_change(view_.options.layout, view_.record->configuration, change);
    // An evicted node without shards may have been a voter.
    const bool has_lost_node =
        !change.evicted_nodes.empty() || view_.record->configuration.is_degraded;
    next->is_degraded |= is_store_restoring && next->state == JobState::active &&
                         (has_lost_node || next->has_joining_replicas());
  }
  next->reason = fmt::format("{}", fmt::join(reasons, "; "));
  return create_record(std::move(*next), change);
}

// Catches up on the moves that a recovery postponed, or that were impossible before the job was
// known to be restartable.
std::optional<JobRecord> Proposer::plan_rebalancing() {
  const Configuration& current = view_.record->configuration;
  if (is_balance_verified_ || view_.record->could_move_ranks || !view_.is_job_restartable() ||
      current.members.front() != view_.options.self || current.state != JobState::active ||
      current.is_transitional() || view_.now - change_time_ < kMoveDelayAfterChange ||
      !is_retry_due(view_.record->cancelled_rebalancing_count)) {
    return std::nullopt;
  }
  const MembershipChange change{.can_move_ranks = true};
  auto next = plan_change(view_.options.layout, current, change);
  if (!next->is_transitional()) {
    next = plan_completed_copies(view_.options.layout, current, true);
  }
  is_balance_verified_ = next->shards == current.shards && next->moving_ranks.empty();
  if (is_balance_verified_) return std::nullopt;
  next->reason = "moving ranks to balance the nodes";
  JobRecord record = create_record(std::move(*next), change);
  keep_cancelled_counts(record);
  return record;
}

JobRecord Proposer::create_record(Configuration configuration,
                                  const MembershipChange& change) const {
  JobRecord record = view_.create_successor(std::move(configuration));
  record.could_move_ranks = change.can_move_ranks;
  for (const NodeId node : change.evicted_nodes) record_eviction(record, node, 0);
  for (const Member& member : change.joining_members) {
    record.drained_nodes.erase(member.node);
    record.drain_epochs.erase(member.node);
  }
  return record;
}

void Proposer::record_eviction(JobRecord& record, NodeId node, uint64_t quarantine_ms) const {
  EvictionHistory& history = record.evictions[node];
  if (const auto rejoin = rejoin_times_.find(node); rejoin != rejoin_times_.end()) {
    history.eviction_count -= std::min<uint64_t>(
        history.eviction_count, (view_.now - rejoin->second) / kEvictionDecayPeriod);
  }
  const bool has_exited = has_eviction_request([&](const Eviction& eviction) {
    return eviction.node == node && eviction.is_exit_presumed();
  });
  history = {view_.get_incarnation(node), history.eviction_count + 1, quarantine_ms, has_exited};
}

}  // namespace tidemark::membership
