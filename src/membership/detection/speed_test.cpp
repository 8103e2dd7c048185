#include "membership/detection/speed_test.h"

#include <utility>

namespace tidemark::membership {
namespace {

constexpr size_t kSampleSize = 16;
constexpr size_t kMaxPeerCount = 3;
constexpr Duration kMemberProbeInterval = 200ms;
// A node outside the job tests its link for as long as that is slow.
constexpr Duration kNonMemberProbeInterval = 2s;
constexpr Duration kMaxLatency = kTickInterval * 5 / 4;

}  // namespace

void SpeedTest::start_test(NodeId excluded_node, Duration length, Duration sufficient_time) {
  excluded_node_ = excluded_node;
  end_time_ = view_.now + length;
  sufficient_time_ = sufficient_time;
  min_time_ = kProbeTimeout;
  has_empty_reply_ = has_low_latency_ = false;
}

std::vector<NodeId> SpeedTest::list_peers(NodeId excluded_node) const {
  const std::vector<uint32_t>& hosts = view_.options.layout.host_indices;
  std::set<uint32_t> used_hosts{hosts[to_index(view_.get_node())], hosts[to_index(excluded_node)]};
  std::vector<NodeId> peers;
  for (const NodeId node : view_.get_sample(kSampleSize)) {
    if (peers.size() < kMaxPeerCount && used_hosts.insert(hosts[to_index(node)]).second)
      peers.push_back(node);
  }
  return peers;
}

// One probe per tick finds the moments at which the queue of a throttled link is empty. The tick
// after a reply bounds its round trip from above, even if that tick is late.
void SpeedTest::measure_latency() {
  if (std::exchange(has_empty_reply_, false) && view_.now - empty_probe_time_ <= kMaxLatency)
    has_low_latency_ = true;
  if (has_low_latency_) return;
  const std::vector<NodeId> peers = list_peers(excluded_node_);
  if (peers.empty()) return;
  empty_probe_time_ = view_.now;
  const NodeId peer = peers[++empty_probe_count_ % peers.size()];
  view_.send_datagram(peer, SpeedProbe{.index = empty_probe_count_, .padding = ""});
}

void SpeedTest::handle_tick() {
  if (is_running() && view_.is_member && excluded_node_ == view_.get_node()) measure_latency();
  const Duration interval = view_.is_member ? kMemberProbeInterval : kNonMemberProbeInterval;
  const Duration age = view_.now - send_time_;
  if (!is_running() || age < interval || (is_awaiting_reply_ && age < kProbeTimeout)) return;
  const std::vector<NodeId> peers = list_peers(excluded_node_);
  if (peers.empty()) return;
  const NodeId peer = peers[++probe_count_ % peers.size()];
  send_time_ = view_.now;
  is_awaiting_reply_ = true;
  send_probe({peer, view_.get_incarnation(peer)}, {.index = probe_count_});
}

void SpeedTest::handle_probe(const Member& source, const SpeedProbe& probe) {
  if (probe.padding.empty()) {
    if (!probe.is_reply) return view_.send_datagram(source.node, SpeedProbe{probe.index, true, ""});
    if (probe.index == empty_probe_count_) has_empty_reply_ = true;
    return;
  }
  if (!probe.is_reply) return send_probe(source, {.index = probe.index, .is_reply = true});
  if (probe.index == probe_count_ && std::exchange(is_awaiting_reply_, false))
    min_time_ = std::min(min_time_, view_.now - send_time_);
}

// A datagram would delay the heartbeats and the leases between two members. A reliable message to
// another node might never be delivered.
void SpeedTest::send_probe(const Member& destination, const SpeedProbe& probe) const {
  if (view_.is_member && view_.has_member(destination))
    return view_.send_bulk_message(destination.node, probe);
  view_.send_datagram(destination.node, probe);
}

}  // namespace tidemark::membership
