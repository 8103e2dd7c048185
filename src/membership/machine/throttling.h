#pragma once

#include "membership/detection/speed_test.h"

namespace tidemark::membership {

// Decides whether this member asks to leave a restartable job because its host's link is throttled.
//
// A backlog that leaves slowly starts a SpeedTest, which a slow peer or busy cores do not fail. If
// it fails, other members test their links to each other. This node withdraws only if most of them
// are several times as fast as both its probes and its own traffic, which excludes a slow network
// and a link that the job itself fills.
class Throttling {
 public:
  Throttling(const NodeView& view, SpeedTest& test) : view_(view), test_(test) {}

  // These require that this node is a member.
  void handle_tick(const LinkUse& use);
  void handle_query(NodeId source);
  void handle_report(NodeId source, const SpeedReport& report);

  std::optional<WithdrawalRequest> get_request() const {
    return view_.now < request_deadline_ ? std::optional(request_) : std::nullopt;
  }

 private:
  void measure_traffic(const LinkUse& use);
  void advance_test();
  // Returns the round trip that most peers achieve, if this node's link is much slower.
  std::optional<Duration> find_healthy_time() const;
  void request_withdrawal(Duration healthy_time);

  const NodeView& view_;
  SpeedTest& test_;

  // The current window of the traffic's measurement, and the results of the previous one.
  Duration window_start_time_{};
  LinkUse window_start_use_;
  unsigned tick_count_ = 0;
  unsigned backlog_tick_count_ = 0;
  double bytes_per_second_ = 0;
  bool is_saturated_ = false;
  // Whether the ticks were late, as on a host that lacks processor time.
  bool is_starved_ = false;

  // These are set during a test of this node's own link.
  std::optional<Duration> test_start_time_;
  Duration query_time_ = kDistantPast;
  std::map<NodeId, Duration> reports_;

  // Tests become rarer while the traffic stays as it was at the previous one.
  unsigned test_count_ = 0;
  Duration test_end_time_ = kDistantPast;
  double tested_bytes_per_second_ = 0;

  // The member for which `test_` runs, and since when.
  NodeId querying_node_{};
  Duration querying_time_ = kDistantPast;

  WithdrawalRequest request_;
  Duration request_deadline_ = kDistantPast;
};

}  // namespace tidemark::membership
