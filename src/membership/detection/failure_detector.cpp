#include "membership/detection/failure_detector.h"

namespace tidemark::membership {
namespace {

constexpr Duration kMaxHeartbeatInterval = 100ms;
constexpr size_t kMaxRingDistance = 16;

std::vector<NodeId> list_large_probe_targets(const NodeView& view) {
  return view.get_sample(view.is_large_job() ? kMajoritySampleSize : view.get_node_count());
}

}  // namespace

void FailureDetector::handle_tick(const std::vector<LinkStall>& stalls, Duration elapsed) {
  // The transport's durations include the time for which this process was paused.
  std::map<NodeId, Duration> observed_stalls;
  established_stalls_.clear();
  for (const LinkStall& stall : stalls) {
    Duration& duration = observed_stalls[stall.peer.node];
    duration = std::max(duration, std::min(stall.duration, stalls_[stall.peer.node] + elapsed));
    const Duration link_duration = std::min(stall.duration, duration);
    if (stall.is_connected && link_duration >= view_.get_suspicion_timeout()) {
      Duration& established_duration = established_stalls_[stall.peer.node];
      established_duration = std::max(established_duration, link_duration);
    }
  }
  stalls_ = std::move(observed_stalls);
  const auto has_expired = [&](const auto& entry) {
    return view_.now - entry.second > view_.get_suspicion_timeout();
  };
  std::erase_if(link_report_times_, has_expired);
  std::erase_if(stall_report_times_, has_expired);
  std::erase_if(long_stall_report_times_, has_expired);
  send_due_heartbeats();
  check_large_replies();
  send_due_large_probes();
}

bool FailureDetector::has_recent_stall_report() const {
  return view_.now - last_stall_report_time_ <= view_.get_failure_timeout() / 2;
}

// One stalled link does not show which end is faulty, so both ends test their other links. A lost
// LargeProbe blocks the later messages of its connection: a node that loses large packets becomes
// silent to its whole sample, before the stall itself leads to an eviction.
void FailureDetector::send_due_large_probes() {
  if (!has_recent_stall_report() ||
      view_.now - large_probe_delay_start_time_ < 3 * view_.get_failure_timeout() / 2)
    return;
  send_large_probes();
}

// The nodes of a host share its fault, and must become silent together.
void FailureDetector::handle_large_probe(NodeId source) {
  if (!view_.is_large_job() && view_.is_on_same_host(source) &&
      view_.now - large_probe_time_ >= view_.get_failure_timeout())
    send_large_probes();
}

void FailureDetector::send_large_probes() {
  large_probe_time_ = large_probe_delay_start_time_ = view_.now;
  for (const NodeId node : list_large_probe_targets(view_)) view_.send_datagram(node, LargeProbe{});
  large_reply_deadline_ = view_.now + 2 * view_.get_suspicion_timeout();
  large_reply_count_ = 0;
}

// A leader of the store whose heartbeats pass is never replaced, but cannot replicate a record.
void FailureDetector::check_large_replies() {
  if (!large_reply_deadline_ || view_.now < *large_reply_deadline_) return;
  large_reply_deadline_.reset();
  if (2 * large_reply_count_ < list_large_probe_targets(view_).size())
    view_.host.resign_store_leadership();
}

void FailureDetector::send_due_heartbeats() {
  const Duration suspicion_timeout = view_.get_suspicion_timeout();
  if (view_.now - send_time_ < std::min(kMaxHeartbeatInterval, suspicion_timeout / 3)) return;
  send_time_ = view_.now;
  for (const auto& [node, time] : heartbeat_times_) {
    // Reliable messages reveal a deaf or exited peer, but must not pile up behind a stall.
    const auto stall = stalls_.find(node);
    if (stall == stalls_.end() || stall->second < suspicion_timeout) {
      view_.send_message(node, Heartbeat{});
      view_.monitor_firewall(node);
    } else {
      view_.send_datagram(node, Heartbeat{});
    }
  }
  for (const NodeId node : find_long_stalls()) {
    view_.send_datagram(node, StallReport{count_impaired_links()});
  }
}

std::vector<NodeId> FailureDetector::find_long_stalls() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, duration] : stalls_) {
    if (duration - get_grace(node) >= 4 * view_.get_suspicion_timeout() &&
        prober_.is_reachable(node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void FailureDetector::handle_stall_report(NodeId source, const StallReport& report) {
  reported_link_counts_[source] = report.impaired_link_count;
  if (!has_recent_stall_report()) large_probe_delay_start_time_ = view_.now;
  last_stall_report_time_ = view_.now;
  if (report.is_reply) return;
  long_stall_report_times_[source] = view_.now;
  view_.send_datagram(source, StallReport{count_impaired_links(), true});
}

uint32_t FailureDetector::count_impaired_links() const {
  std::set<NodeId> nodes = get_failed_links();
  for (const NodeId node : find_long_stalls()) nodes.insert(node);
  for (const auto& [node, time] : long_stall_report_times_) nodes.insert(node);
  return nodes.size();
}

uint32_t FailureDetector::get_reported_link_count(NodeId node) const {
  const auto count = reported_link_counts_.find(node);
  return count != reported_link_counts_.end() ? count->second : 1;
}

void FailureDetector::handle_record() {
  std::map<NodeId, Duration> times;
  for (const NodeId node : view_.get_heartbeat_partners()) {
    const auto previous = heartbeat_times_.find(node);
    times[node] = previous != heartbeat_times_.end() ? previous->second
                                                     : view_.now - prober_.get_silence(node);
  }
  heartbeat_times_ = std::move(times);
  std::erase_if(contacted_neighbours_,
                [&](NodeId node) { return !heartbeat_times_.contains(node); });
}

void FailureDetector::remove_peer(NodeId node) {
  heartbeat_times_.erase(node);
  contacted_neighbours_.erase(node);
  stalls_.erase(node);
  established_stalls_.erase(node);
  link_report_times_.erase(node);
  stall_report_times_.erase(node);
  long_stall_report_times_.erase(node);
  reported_link_counts_.erase(node);
}

void FailureDetector::handle_heartbeat(NodeId source) {
  const auto time = heartbeat_times_.find(source);
  if (time == heartbeat_times_.end()) return;
  time->second = view_.now;
  contacted_neighbours_.insert(source);
}

void FailureDetector::handle_busy_reply(NodeId source) {
  const auto stall = stalls_.find(source);
  if (stall == stalls_.end()) return;
  // The peer remains a suspect, so that the probes continue.
  stall->second = std::min(stall->second, get_grace(source) + view_.get_suspicion_timeout());
}

Duration FailureDetector::get_grace(NodeId node) const {
  return contacted_neighbours_.contains(node) ? 0s : view_.get_contact_grace();
}

void FailureDetector::handle_relayed_probe(NodeId witness, const RelayedProbe& probe) {
  if (view_.get_incarnation(probe.origin) == 0) return;
  link_report_times_[probe.origin] = view_.now;
  if (probe.is_stalled) {
    stall_report_times_[probe.origin] = view_.now;
    // The origin may reach none of this node's witnesses, but it reaches its own.
    if (prober_.is_silent(probe.origin)) view_.send_datagram(witness, Probe{{{probe.origin}}});
  }
  view_.send_datagram(witness, RelayedReply{probe.origin, view_.get_node(),
                                            static_cast<uint32_t>(get_failed_links().size())});
}

std::map<NodeId, Duration> FailureDetector::find_suspects() const {
  std::map<NodeId, Duration> suspects;
  const auto add_if_silent = [&](NodeId node, Duration silence) {
    if (silence >= view_.get_suspicion_timeout())
      suspects[node] = std::max(suspects[node], silence);
  };
  for (const auto& [node, time] : heartbeat_times_) {
    add_if_silent(node, view_.now - time - get_grace(node));
  }
  for (const auto& [node, duration] : stalls_) add_if_silent(node, duration - get_grace(node));
  for (const auto& [node, time] : link_report_times_) suspects.try_emplace(node);
  // After the timeout, the ring neighbours of a failed node have evicted it.
  const Duration max_duration = view_.get_failure_timeout() + view_.get_suspicion_timeout();
  for (const auto& [node, duration] : established_stalls_) {
    if (duration >= max_duration || prober_.has_link_evidence(node)) suspects.try_emplace(node);
  }
  return suspects;
}

// No peer expires without having been probed, even if the timeout has just been shortened.
Duration FailureDetector::limit_silence(Duration silence) const {
  return std::min(silence, view_.get_failure_timeout() - 2 * view_.get_suspicion_timeout());
}

// A busy peer answers the first probe, and so involves no witness.
void FailureDetector::check_stalled_links() {
  using enum Prober::StallEvidence;
  for (const auto& [node, duration] : established_stalls_) prober_.add_target(node);
  for (const auto& [node, target] : prober_.get_targets()) {
    const auto stall = established_stalls_.find(node);
    if (stall != established_stalls_.end() &&
        stall->second >= 5 * view_.get_suspicion_timeout() / 4) {
      prober_.set_stall_evidence(node, observed, limit_silence(stall->second));
    } else {
      prober_.set_stall_evidence(node, stall_report_times_.contains(node) ? reported : none);
    }
  }
}

void FailureDetector::check_links_without_investigation() {
  if (established_stalls_.empty()) return prober_.clear_targets();
  const std::vector<NodeId> witnesses = view_.get_ring_neighbours();
  prober_.remove_targets_if([&](NodeId node) {
    return !established_stalls_.contains(node) && std::ranges::count(witnesses, node) == 0;
  });
  prober_.add_targets(witnesses);
  check_stalled_links();
}

void FailureDetector::update_targets(bool needs_sample) {
  const std::map<NodeId, Duration> suspects = find_suspects();
  if (suspects.empty() && view_.exit_suspects.empty() && !needs_sample)
    return check_links_without_investigation();
  prober_.add_sample();
  for (const auto& [node, silence] : suspects) prober_.add_target(node, limit_silence(silence));
  check_stalled_links();
  if (suspects.empty() || !prober_.has_majority()) return;
  // A failed node may have any number of stalled links, but only a few heartbeat partners.
  if (std::any_of(heartbeat_times_.begin(), heartbeat_times_.end(),
                  [&](const auto& entry) { return suspects.contains(entry.first); })) {
    prober_.add_target(get_coordinator());
  }
  add_replica_partners(suspects);
  add_ring_successors();
}

// An eviction must not leave a shard's only copy on a node that has failed as well.
void FailureDetector::add_replica_partners(const std::map<NodeId, Duration>& suspects) {
  for (const ShardPlacement& shard : view_.record->configuration.shards) {
    if (std::any_of(shard.replicas.begin(), shard.replicas.end(),
                    [&](const Replica& replica) { return suspects.contains(replica.node); })) {
      for (const Replica& replica : shard.replicas) prober_.add_target(replica.node);
    }
  }
}

// Nobody else monitors the interior of a run of failed nodes, such as the hosts of one rack.
void FailureDetector::add_ring_successors() {
  size_t distance = 0;
  const std::vector<NodeId> nodes = view_.get_ring_neighbours(kMaxRingDistance);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (index / 2 <= distance && prober_.is_silent(nodes[index])) distance = 4 * (index / 2 + 1);
  }
  prober_.add_targets(view_.get_ring_neighbours(std::min(distance, kMaxRingDistance)));
}

std::set<NodeId> FailureDetector::get_failed_links() const {
  std::set<NodeId> nodes;
  for (const auto& [node, target] : prober_.get_targets()) {
    if (prober_.is_silent(node)) nodes.insert(node);
  }
  for (const auto& [node, time] : link_report_times_) nodes.insert(node);
  return nodes;
}

NodeId FailureDetector::get_coordinator(const std::set<NodeId>& excluded) const {
  for (const Member& member : view_.record->configuration.members) {
    if (!prober_.is_silent(member.node) && !view_.exit_suspects.contains(member.node) &&
        !excluded.contains(member.node)) {
      return member.node;
    }
  }
  return view_.get_node();
}

}  // namespace tidemark::membership
