#pragma once

#include "membership/detection/node_view.h"

namespace tidemark::membership {

// Decides whether this member asks to leave a restartable job because it pauses repeatedly. It does
// so only if most of a sample of the members did not pause in the same period, and if the
// other members have the memory for its share.
class Withdrawal {
 public:
  explicit Withdrawal(const NodeView& view) : view_(view) {}

  // Requires that this node is a member.
  void handle_tick();
  void handle_report(NodeId source, const PauseReport& report);
  const std::optional<WithdrawalRequest>& get_request() const { return request_; }

 private:
  const NodeView& view_;
  // As of the latest query.
  bool has_memory_ = false;
  std::optional<WithdrawalRequest> request_;
  // The paused time of the sampled members that have answered the latest query.
  std::map<NodeId, Duration> reports_;
  Duration query_time_ = kDistantPast;
};

// Whether the view's record permits the member `node` to withdraw: the job is restartable, lacks no
// copy, keeps its number of copies, and has a spare or few withdrawn nodes.
bool can_withdraw_node(const NodeView& view, NodeId node);

// "its link carries only 9.5 Mbit/s".
std::string describe_slow_link(uint64_t bytes_per_second);

// Whether the other members have the memory for the share of `nodes`, if each has `cost`. The
// targets of ranks check their own memory; see RankMoves. For `nodes`, see plan_withdrawal().
bool has_memory_for_withdrawal(const JobLayout& layout, const Configuration& current,
                               const std::set<NodeId>& nodes, const LoadCost& cost);

}  // namespace tidemark::membership
