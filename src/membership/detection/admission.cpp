#include "membership/detection/admission.h"

#include <fmt/format.h>

#include "membership/planning/topology.h"

namespace tidemark::membership {
namespace {

constexpr Duration kInitialBackOff = 1s;
constexpr unsigned kMaxBackOffExponent = 8;
constexpr Duration kRequestInterval = 100ms;
constexpr Duration kFallbackInterval = 2s;
constexpr size_t kLargeJobMonitoredRingDistance = 2;
// The number of links that are tested at a time.
constexpr size_t kMaxTestedLinkCount = 48;
constexpr Duration kLargeProbeInterval = 500ms;
constexpr Duration kMaxContactSilence = 2s;
constexpr Duration kMinContactTimeout = 1s;
// The store is polled during this time, so that a recorded result takes precedence.
constexpr Duration kLossTimeout = 3s;
constexpr Duration kSpeedTestLength = 60s;
// Half of the fraction at which a node withdraws.
constexpr double kMaxQuarantinePausedFraction = 0.04;

}  // namespace

EvictionHistory Admission::get_history() const {
  const auto history = view_.record->evictions.find(view_.get_node());
  if (history != view_.record->evictions.end()) return history->second;
  return {.eviction_count = view_.options.eviction_count};
}

Duration Admission::get_back_off() const {
  const unsigned eviction_count = get_history().eviction_count;
  if (eviction_count == 0) return 0s;
  // A job without enough replicas has nothing to lose.
  if (view_.record->configuration.state == JobState::under_replicated) return kInitialBackOff;
  return kInitialBackOff * (1U << std::min(eviction_count - 1, kMaxBackOffExponent));
}

std::optional<Duration> Admission::get_max_probe_time() const {
  const auto entry = view_.record->max_probe_times_ms.find(view_.get_node());
  if (get_history().quarantine_ms == 0 || entry == view_.record->max_probe_times_ms.end())
    return std::nullopt;
  return std::chrono::milliseconds(entry->second);
}

bool Admission::is_quarantined() const {
  if (view_.is_drained()) return true;
  if (get_history().quarantine_ms == 0) return false;
  if (speed_test_.get_min_time() > get_max_probe_time().value_or(Duration::max())) return true;
  const Duration window =
      std::max<Duration>(std::chrono::milliseconds(get_history().quarantine_ms), get_back_off());
  return view_.now < window ||
         view_.pauses.get_paused_time(window) > kMaxQuarantinePausedFraction * window;
}

bool Admission::would_add_copy() const {
  const JobLayout& layout = view_.options.layout;
  std::vector<Member> members = view_.record->configuration.members;
  const uint32_t copy_count = Topology(layout, members).get_copy_count();
  members.insert(std::upper_bound(members.begin(), members.end(), view_.options.self),
                 view_.options.self);
  return Topology(layout, members).get_copy_count() != copy_count;
}

ShardId Admission::get_observed_shard() const {
  const uint64_t worker_count = view_.options.layout.worker_count;
  return ShardId{
      static_cast<uint32_t>(to_index(view_.get_node()) * worker_count / view_.get_node_count())};
}

// Probes are datagrams, and the transport reports an exited peer only for a reliable message.
void Admission::monitor_replica(NodeId node) {
  prober_.add_target(node);
  const Member member{node, view_.get_incarnation(node)};
  if (prober_.is_reachable(node)) {
    silent_replicas_.erase(member);
    view_.monitor_firewall(node);
  } else if (prober_.is_silent(node) && silent_replicas_.insert(member).second) {
    view_.send_message(node, Heartbeat{});
  }
}

// A saturated link delays replies beyond the suspicion timeout, and causes no eviction.
bool Admission::is_in_contact(NodeId node) const {
  const auto target = prober_.get_targets().find(node);
  return target != prober_.get_targets().end() && target->second.has_replied &&
         !view_.exit_suspects.contains(node) &&
         prober_.get_silence(node) < std::min(view_.get_failure_timeout(), kMaxContactSilence);
}

// Any member may become a peer. In a large job, most are probed only until they have replied, and
// not at all if a pause of this process explains its eviction.
void Admission::test_links() {
  const Configuration& configuration = view_.record->configuration;
  const std::vector<NodeId> neighbours = view_.get_ring_neighbours(
      view_.is_large_job() ? kLargeJobMonitoredRingDistance : view_.get_node_count());
  prober_.add_targets(neighbours);
  std::set<NodeId> monitored_nodes(neighbours.begin(), neighbours.end());
  for (const NodeId node : view_.get_sample(kMajoritySampleSize)) monitored_nodes.insert(node);
  prober_.add_sample();
  for (const Replica& replica : configuration.get_placement(get_observed_shard()).replicas) {
    monitored_nodes.insert(replica.node);
    monitor_replica(replica.node);
  }
  if (view_.options.eviction_count > 0 && view_.options.network_fault == NetworkFault::none) return;
  for (const Member& member : configuration.members) {
    if (monitored_nodes.contains(member.node) || !is_in_contact(member.node)) continue;
    tested_members_.insert(member);
    prober_.remove_target(member.node);
  }
  for (const Member& member : configuration.members) {
    if (prober_.get_targets().size() >= kMaxTestedLinkCount) break;
    if (!tested_members_.contains(member)) prober_.add_target(member.node);
  }
}

bool Admission::lacks_large_reply(NodeId node) const {
  return !large_reply_senders_.contains({node, view_.get_incarnation(node)}) &&
         std::ranges::count(view_.get_sample(kMajoritySampleSize), node) != 0;
}

void Admission::send_due_large_probes() {
  for (const NodeId node : view_.get_sample(kMajoritySampleSize)) {
    Duration& time = large_probe_times_.try_emplace(node, kDistantPast).first->second;
    if (!lacks_large_reply(node) || !prober_.is_reachable(node) ||
        view_.now - time < kLargeProbeInterval)
      continue;
    time = view_.now;
    view_.send_datagram(node, LargeProbe{});
  }
}

void Admission::handle_tick(bool was_paused) {
  const Configuration& configuration = view_.record->configuration;
  std::erase_if(silent_replicas_, [&](const Member& member) { return !view_.has_member(member); });
  if (!start_time_) start_time_ = view_.now;
  std::erase_if(large_reply_senders_,
                [&](const Member& member) { return !view_.has_member(member); });
  test_links();
  send_due_large_probes();
  if (const std::optional<Duration> time = get_max_probe_time();
      time && !speed_test_.is_running() && speed_test_.get_min_time() > *time) {
    speed_test_.start_test(view_.get_node(), kSpeedTestLength, *time);
  }

  // Other members' failures do not restart the back-off; they only postpone the request.
  const std::vector<NodeId> sample = view_.get_sample(kMajoritySampleSize);
  const size_t contact_count =
      std::ranges::count_if(sample, [&](NodeId node) { return is_in_contact(node); });
  if (was_paused || contact_count == 0 || 2 * contact_count + 1 < sample.size())
    unstable_time_ = view_.now;

  const bool has_withdrawn = get_history().quarantine_ms != 0;
  const Duration ready_time = view_.now - unstable_time_ - (has_withdrawn ? 0s : get_back_off());
  if (ready_time < 0s || !get_unreachable_nodes().empty() ||
      view_.now - request_time_ < kRequestInterval || (is_quarantined() && !would_add_copy())) {
    return;
  }
  request_time_ = view_.now;
  view_.send_datagram(configuration.members.front().node, JoinRequest{});
  const std::vector<NodeId> others = prober_.get_reachable_sample();
  if (ready_time >= kFallbackInterval && !others.empty()) {
    view_.send_datagram(others[ready_time / kFallbackInterval % others.size()], JoinRequest{});
  }
}

std::vector<NodeId> Admission::get_unreachable_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, target] : prober_.get_targets()) {
    if (!is_in_contact(node) || lacks_large_reply(node)) nodes.push_back(node);
  }
  return nodes;
}

bool Admission::indicates_exit(const LinkStall& stall) const {
  const bool is_local = view_.is_on_same_host(stall.peer.node);
  if (stall.has_exited) return true;
  if (!stall.is_refused) return stall.is_exit_suspected && is_local;
  const NetworkFault fault = view_.options.network_fault;
  if (fault == NetworkFault::connection_reset) return false;
  if (stall.is_exit_suspected && is_local) return true;
  // Between hosts, a firewall may also have begun to refuse connections during a pause.
  return has_contact() && (is_local || (fault == NetworkFault::none &&
                                        stall.duration >= view_.options.start_timeout));
}

std::optional<JobResult> Admission::get_loss_result() const {
  if (view_.is_behind_firewall()) return std::nullopt;
  // A member that answers detects the loss itself, and may have a newer record.
  if (std::ranges::any_of(prober_.get_targets(),
                          [&](const auto& entry) { return is_in_contact(entry.first); }))
    return std::nullopt;
  std::set<NodeId> exit_suspects;
  for (const auto& [node, suspicion] : view_.exit_suspects) {
    if (view_.now - suspicion.time >= kLossTimeout) exit_suspects.insert(node);
  }
  const Configuration& configuration = view_.record->configuration;
  const auto shard = find_confined_shard(configuration, exit_suspects);
  if (!shard) return std::nullopt;
  return JobResult{1,
                   fmt::format("every copy of {} was lost while node {} was waiting to join",
                               describe_shard(configuration, *shard), to_index(view_.get_node()))};
}

bool Admission::is_job_lost() const {
  return !has_contact() && start_time_ && view_.now - *start_time_ >= kMinContactTimeout &&
         find_confined_shard(view_.record->configuration, view_.get_exit_suspects());
}

std::optional<JobResult> Admission::get_start_result() const {
  if (has_contact()) return get_loss_result();
  const Duration timeout = view_.options.start_timeout;
  if (!start_time_ || view_.now - *start_time_ < std::max(timeout, kMinContactTimeout)) {
    return std::nullopt;
  }
  return JobResult{
      1, fmt::format("the membership store holds an unfinished job (epoch {}), but none of its "
                     "nodes has answered within {:.1f} s. If it has stopped, use another --job-id "
                     "or an empty store",
                     to_index(view_.record->configuration.epoch), to_seconds(timeout))};
}

}  // namespace tidemark::membership
