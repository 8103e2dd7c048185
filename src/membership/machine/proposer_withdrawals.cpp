// The part of Proposer that begins and ends withdrawals and drains.
#include <fmt/format.h>

#include "membership/machine/drain.h"
#include "membership/machine/proposer.h"
#include "membership/machine/withdrawal.h"

namespace tidemark::membership {
namespace {

// The signals of machines that are reclaimed together arrive in different ticks.
constexpr Duration kDrainBatchingDelay = 150ms;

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
        fmt::format("node {} (paused repeatedly, for {:.1f} s of the last {:.1f} s)",
                    to_index(origin), static_cast<double>(withdrawal->paused_ms) / 1000,
                    static_cast<double>(withdrawal->window_ms) / 1000);
    JobRecord record = view_.create_successor(plan_withdrawal(layout, current, {origin}));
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
std::optional<std::set<NodeId>> Proposer::merge_drain_requests() const {
  const std::optional<WithdrawingNodes>& withdrawing = view_.record->withdrawing;
  std::set<NodeId> nodes;
  if (withdrawing && withdrawing->is_drain()) nodes = withdrawing->nodes;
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
      is_due |= view_.now - request.first_time >= kDrainBatchingDelay;
    }
  }
  return is_due ? std::optional(nodes) : std::nullopt;
}

std::optional<JobRecord> Proposer::plan_requested_drain() const {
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

std::string Proposer::record_departure(JobRecord& record,
                                       const WithdrawingNodes& withdrawing) const {
  const std::set<NodeId>& nodes = withdrawing.nodes;
  for (const NodeId node : nodes) {
    if (view_.get_incarnation(node) != 0) record_eviction(record, node, withdrawing.quarantine_ms);
  }
  const std::string names = describe_nodes({nodes.begin(), nodes.end()});
  if (!withdrawing.is_drain()) return names + " stays out until it stops pausing";
  record.drained_nodes.insert(nodes.begin(), nodes.end());
  for (const NodeId node : nodes) record.drain_epochs[node] = record.configuration.epoch;
  return "drained " + names;
}

}  // namespace tidemark::membership
