#pragma once

#include "membership/detection/node_view.h"

namespace tidemark::membership {

// Times the round trips of SpeedProbes to members on other hosts, one at a time. Only the shortest
// counts, so neither a slow peer nor a wait for a core changes the result.
class SpeedTest {
 public:
  // The time of a probe that has not returned.
  static constexpr Duration kProbeTimeout = 1500ms;

  explicit SpeedTest(const NodeView& view) : view_(view) {}

  // Discards the previous result. The test avoids the host of `excluded_node`, and ends after
  // `length`, or with a round trip of at most `sufficient_time`.
  void start_test(NodeId excluded_node, Duration length, Duration sufficient_time);
  // Requires the view to have a record.
  void handle_tick();
  void handle_probe(const Member& source, const SpeedProbe& probe);

  bool is_running() const { return view_.now < end_time_ && min_time_ > sufficient_time_; }
  // Round trips are counted in ticks, so the true time may be one tick longer.
  Duration get_min_time() const { return min_time_; }
  // Whether an empty probe has returned within about one tick, in a member's test of its own link.
  // Otherwise the latency and TCP's slow start can explain get_min_time() at any bandwidth.
  bool has_low_latency() const { return has_low_latency_; }
  // Up to three members that share no host with this node, `excluded_node` or each other.
  std::vector<NodeId> list_peers(NodeId excluded_node) const;

 private:
  void measure_latency();
  void send_probe(const Member& destination, const SpeedProbe& probe) const;

  const NodeView& view_;
  NodeId excluded_node_{};
  Duration end_time_ = kDistantPast;
  Duration sufficient_time_{};
  Duration min_time_ = kProbeTimeout;
  Duration send_time_ = kDistantPast;
  uint64_t probe_count_ = 0;
  bool is_awaiting_reply_ = false;

  Duration empty_probe_time_ = kDistantPast;
  uint64_t empty_probe_count_ = 0;
  bool has_empty_reply_ = false;
  bool has_low_latency_ = false;
};

}  // namespace tidemark::membership
