#include "membership/machine/withdrawal.h"

#include <fmt/format.h>

#include "membership/planning/topology.h"

namespace tidemark::membership {
namespace {

// The fraction of time in pauses above which a node withdraws. Without a spare, its ranks overload
// other nodes.
constexpr double kMaxPausedFractionWithSpare = 0.08;
constexpr double kMaxPausedFractionWithoutSpare = 0.2;
// A peer is healthy if this node has paused at least this many times as long.
constexpr int kMinPausedTimeRatio = 4;
constexpr size_t kSampleSize = 8;
constexpr Duration kQueryInterval = 1s;
constexpr uint32_t kNodesPerUnreplacedWithdrawal = 16;
constexpr int kQuarantineGapFactor = 3;
constexpr Duration kMinQuarantineTime = 5s;

bool has_spare(const NodeView& view) {
  return view.record->configuration.members.size() >
         view.get_node_count() - view.options.layout.spare_count;
}

}  // namespace

bool can_withdraw_node(const NodeView& view, NodeId node) {
  const Configuration& configuration = view.record->configuration;
  // A move for balance lasts for as long as one of its ranks does not commit.
  const bool is_rebalancing = !configuration.moving_ranks.empty() && !view.record->withdrawing;
  if (!view.is_job_restartable() || configuration.members.size() == 1 ||
      (configuration.is_transitional() && !is_rebalancing)) {
    return false;
  }
  const JobLayout& layout = view.options.layout;
  if (Topology(layout, configuration.members, {node}).get_copy_count() <
      Topology(layout, configuration.members).get_copy_count()) {
    return false;
  }
  uint32_t withdrawn_count = 0;
  for (const auto& [evicted, history] : view.record->evictions) {
    if (history.quarantine_ms != 0 && view.get_incarnation(evicted) == 0) ++withdrawn_count;
  }
  return has_spare(view) ||
         withdrawn_count < std::max(1U, view.get_node_count() / kNodesPerUnreplacedWithdrawal);
}

std::string describe_slow_link(uint64_t bytes_per_second) {
  return fmt::format("its link carries only {:.1f} Mbit/s",
                     static_cast<double>(bytes_per_second) * 8e-6);
}

bool has_memory_for_withdrawal(const JobLayout& layout, const Configuration& current,
                               const std::set<NodeId>& nodes, const LoadCost& cost) {
  const std::vector<ShardLoad> loads = count_loads(layout, current);
  const std::vector<ShardLoad> later_loads =
      count_loads_after_moves(layout, plan_withdrawal(layout, current, nodes));
  uint64_t leaving_missing_bytes = 0;
  for (const NodeId node : nodes) {
    leaving_missing_bytes =
        std::max(leaving_missing_bytes, cost.get_missing_bytes(loads[to_index(node)]));
  }
  for (size_t index = 0; index < loads.size(); ++index) {
    if (cost.get_missing_bytes(later_loads[index]) >
        std::max(leaving_missing_bytes, cost.get_missing_bytes(loads[index]))) {
      return false;
    }
  }
  return true;
}

void Withdrawal::handle_tick() {
  request_.reset();
  const std::optional<PausePattern> pattern = view_.pauses.find_pattern(
      has_spare(view_) ? kMaxPausedFractionWithSpare : kMaxPausedFractionWithoutSpare);
  if (!pattern || !can_withdraw_node(view_, view_.get_node())) {
    reports_.clear();
    return;
  }
  const std::vector<NodeId> sample = view_.get_sample(kSampleSize);
  const size_t healthy_count = std::count_if(sample.begin(), sample.end(), [&](NodeId node) {
    return reports_.contains(node) &&
           kMinPausedTimeRatio * reports_.at(node) <= pattern->paused_time;
  });
  if (has_memory_ && 2 * healthy_count > sample.size()) {
    request_ = {.paused_ms = to_milliseconds(pattern->paused_time),
                .window_ms = to_milliseconds(pattern->window),
                .quarantine_ms = to_milliseconds(
                    std::max(kMinQuarantineTime, kQuarantineGapFactor * pattern->max_gap))};
  }
  if (view_.now - query_time_ < kQueryInterval) return;
  query_time_ = view_.now;
  has_memory_ = has_memory_for_withdrawal(view_.options.layout, view_.record->configuration,
                                          {view_.get_node()}, view_.load_cost);
  reports_.clear();
  for (const NodeId node : sample) {
    view_.send_datagram(node, PauseQuery{to_milliseconds(pattern->window)});
  }
}

void Withdrawal::handle_report(NodeId source, const PauseReport& report) {
  reports_[source] = std::chrono::milliseconds(report.paused_ms);
}

}  // namespace tidemark::membership
