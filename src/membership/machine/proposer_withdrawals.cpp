// The part of Proposer that begins and ends withdrawals and drains.
#include <fmt/format.h>

#include "membership/machine/drain.h"
#include "membership/machine/proposer.h"
#include "membership/machine/withdrawal.h"

namespace tidemark::membership {
namespace {

// The signals of machines that are reclaimed together arrive in different ticks.
constexpr Duration kDrainBatchingDelay = 150ms;
// A check of the memory plans several withdrawals, which takes time in a large job.
constexpr Duration kDrainCheckInterval = 1s;

std::string describe_cause(const WithdrawalRequest& request) {
  if (request.max_probe_ms != 0) return describe_slow_link(request.bytes_per_second);
  return fmt::format("paused repeatedly, for {:.1f} s of the last {:.1f} s",
                     static_cast<double>(request.paused_ms) / 1000,
                     static_cast<double>(request.window_ms) / 1000);
}

}  // namespace

// One node at a time, and none while a node is about to be evicted.
std::optional<JobRecord> Proposer::plan_requested_withdrawal() const {
  if (!is_retry_due(view_.record->cancelled_withdrawal_count)) return std::nullopt;
  if (has_eviction_request([](const Eviction&) { return true; })) return std::nullopt;
  const JobLayout& layout = view_.options.layout;
  const Configuration& current = view_.record->configuration;
  for (const auto& [origin, request] : requests_) {
    const std::optional<WithdrawalRequest>& withdrawal = request.value.withdrawal;
    if (!withdrawal || !can_withdraw_node(view_, origin)) continue;
    const std::string cause =
        fmt::format("node {} ({})", to_index(origin), describe_cause(*withdrawal));
    JobRecord record = view_.create_successor(plan_withdrawal(layout, current, {origin}));
    record.max_probe_times_ms.erase(origin);
    if (withdrawal->max_probe_ms != 0) record.max_probe_times_ms[origin] = withdrawal->max_probe_ms;
    if (record.configuration.is_transitional()) {
      record.configuration.reason = "moving the shards of " + cause;
      record.withdrawing = {{origin}, withdrawal->quarantine_ms};
      keep_cancelled_counts(record);
    } else {
      record.configuration = plan_completed_copies(layout, current, true, {origin});
      record.configuration.reason = "evicted " + cause;
      record_eviction(record, origin, withdrawal->quarantine_ms);
    }
    // The withdrawal may replace other moves.
    record.could_move_ranks &= current.moving_ranks.empty();
    return record;
  }
  return std::nullopt;
}

// A drain that ran by itself would move ranks to nodes that are about to leave too.
std::optional<std::set<NodeId>> Proposer::merge_drain_requests() {
  const std::optional<WithdrawingNodes>& withdrawing = view_.record->withdrawing;
  std::set<NodeId> nodes;
  if (withdrawing && withdrawing->is_drain()) nodes = withdrawing->nodes;
  const bool is_running = !nodes.empty();
  if (view_.now - failed_drain_check_time_ < kDrainCheckInterval) return std::nullopt;
  // Each element extends the previous one by a request.
  std::vector<std::set<NodeId>> unions;
  bool is_due = false;
  for (const auto& [origin, request] : requests_) {
    // Such a request changes the record soon, and a new drain would discard the finished copies.
    if (request.value.are_copies_complete || !request.value.evictions.empty()) return std::nullopt;
    for (const DrainRequest& drain : request.value.drains) {
      DrainRequest merged{nodes, view_.record->configuration.epoch};
      merged.nodes.insert(drain.nodes.begin(), drain.nodes.end());
      if (assess_drain(view_.options.layout, get_drain_view(view_), merged).state !=
          DrainState::ready)
        continue;
      nodes = std::move(merged.nodes);
      unions.push_back(nodes);
      is_due |= view_.now - request.first_time >= kDrainBatchingDelay;
    }
  }
  if (!is_due) return std::nullopt;
  // The requester has checked a drain that is alone. The requests that are left out are checked
  // again when this drain has ended.
  const auto end = std::partition_point(unions.begin() + (is_running ? 0 : 1), unions.end(),
                                        std::bind_front(&Proposer::can_spare_nodes, this));
  if (end != unions.begin()) return *std::prev(end);
  failed_drain_check_time_ = view_.now;
  return std::nullopt;
}

bool Proposer::can_spare_nodes(const std::set<NodeId>& nodes) const {
  const Configuration& current = view_.record->configuration;
  return view_.host.can_store_continue(list_remaining_nodes(current, nodes)) &&
         has_memory_for_withdrawal(view_.options.layout, current, nodes, view_.load_cost);
}

std::optional<JobRecord> Proposer::plan_requested_drain() {
  const std::optional<std::set<NodeId>> nodes = merge_drain_requests();
  if (!nodes) return std::nullopt;
  const JobLayout& layout = view_.options.layout;
  const Configuration& current = view_.record->configuration;
  JobRecord record = view_.create_successor(plan_withdrawal(layout, current, *nodes));
  if (holds_replicas(current, *nodes) && record.configuration.is_transitional()) {
    record.configuration.reason = "draining " + describe_nodes({nodes->begin(), nodes->end()});
    record.withdrawing = {*nodes};
  } else {
    // The nodes hold no in-sync replica, and so run no rank.
    record.configuration =
        plan_change(layout, current, {.evicted_nodes = {nodes->begin(), nodes->end()}}).value();
    record.configuration.reason = record_departure(record, {*nodes});
  }
  keep_cancelled_counts(record);
  // The drain may replace other moves.
  record.could_move_ranks &= current.moving_ranks.empty();
  return record;
}

JobRecord Proposer::plan_refusal(NodeId node, const std::string& reason) {
  const JobLayout& layout = view_.options.layout;
  const Configuration& current = view_.record->configuration;
  const bool are_copies_required = has_missing_copies(layout, current);
  if (are_copies_required) full_nodes_.insert(node);
  std::optional<Configuration> next = are_copies_required
                                          ? plan_redirected_copies(layout, current, full_nodes_)
                                          : plan_cancelled_copies(current);
  // A refusal rests on a forecast. Nodes accept a placement that is repeated; see
  // can_refuse_copies().
  const bool is_redirected = next.has_value();
  if (!is_redirected) next = plan_redirected_copies(layout, current, {}).value();
  JobRecord record = view_.create_successor(std::move(*next));
  record.configuration.is_degraded = current.is_degraded;
  record.configuration.reason = reason;
  record.has_failed_link = view_.record->has_failed_link;
  if (are_copies_required) {
    record.configuration.reason +=
        is_redirected ? "; other nodes get the missing copies"
                      : "; too few other machines remain, so all nodes get the missing copies";
    record.could_move_ranks = false;
  } else {
    record_cancellation(record, reason);
  }
  return record;
}

void Proposer::record_cancellation(JobRecord& record, const std::string& obstacle) const {
  const std::optional<WithdrawingNodes>& withdrawing = view_.record->withdrawing;
  keep_cancelled_counts(record);
  if (withdrawing && withdrawing->is_drain()) {
    record.configuration.reason += "; the drain is cancelled";
    record.last_cancelled_drain = {record.configuration.epoch, withdrawing->nodes,
                                   obstacle.substr(0, kMaxMoveObstacleSize)};
    return;
  }
  record.configuration.reason += "; the move of ranks is cancelled";
  ++(withdrawing ? record.cancelled_withdrawal_count : record.cancelled_rebalancing_count);
  record.could_move_ranks = false;
}

std::string Proposer::record_departure(JobRecord& record,
                                       const WithdrawingNodes& withdrawing) const {
  const std::set<NodeId>& nodes = withdrawing.nodes;
  for (const NodeId node : nodes) {
    if (view_.get_incarnation(node) != 0) record_eviction(record, node, withdrawing.quarantine_ms);
  }
  const std::string names = describe_nodes({nodes.begin(), nodes.end()});
  if (!withdrawing.is_drain()) {
    const bool is_throttled = record.max_probe_times_ms.contains(*nodes.begin());
    return names + " stays out until " + (is_throttled ? "its link is fast" : "it stops pausing");
  }
  record.drained_nodes.insert(nodes.begin(), nodes.end());
  for (const NodeId node : nodes) record.drain_epochs[node] = record.configuration.epoch;
  return "drained " + names;
}

}  // namespace tidemark::membership
