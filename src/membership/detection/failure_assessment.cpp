#include "membership/detection/failure_assessment.h"

#include <fmt/format.h>

#include "membership/planning/topology.h"

namespace tidemark::membership {
namespace {

// A node without a majority may be isolated, and the majority gets this long to evict it first.
constexpr Duration kExitDeferral = 1s;
// A link that answers probes but makes no progress is more likely congested than broken.
constexpr Duration kMinCongestionTimeout = 10s;
constexpr int kCongestionTimeoutFactor = 5;

struct FailedLink {
  NodeId peer{};
  Duration silence{};
  size_t peer_failed_link_count = 0;
  size_t own_failed_link_count = 0;
};

void assess_exited_nodes(const NodeView& view, const Prober& prober,
                         FailureAssessment& assessment) {
  const bool has_deferred = std::ranges::any_of(view.exit_suspects, [&](const auto& entry) {
    return view.now - entry.second.time >= kExitDeferral;
  });
  if (view.exit_suspects.empty() || !(has_deferred || prober.has_majority())) return;
  for (const auto& [node, suspicion] : view.exit_suspects) {
    if (suspicion.evidence == ExitEvidence::refusal) continue;
    const EvictionCause cause =
        suspicion.evidence == ExitEvidence::proof ? EvictionCause::exited : EvictionCause::closed;
    assessment.evictions.push_back({node, cause, to_milliseconds(view.now - suspicion.time)});
  }
}

// An isolated node acts only when the store shows that no majority has acted for a long time.
bool must_defer(const NodeView& view, const Prober& prober, const StoreClient& store,
                Duration silence) {
  const Duration timeout = view.get_failure_timeout();
  return !prober.has_majority() &&
         std::min(silence - timeout, store.get_available_time()) < 2 * timeout + 2s;
}

// Whether there are members on other machines, and each such machine has `unreachable_nodes` and no
// reachable node.
bool is_last_reachable_machine(const NodeView& view, const Prober& prober, const Topology& topology,
                               const std::set<NodeId>& unreachable_nodes) {
  std::set<uint32_t> machines;
  for (const NodeId node : topology.get_nodes()) {
    if (topology.get_machine(node) == topology.get_machine(view.get_node())) continue;
    if (prober.is_reachable(node)) return false;
    machines.insert(topology.get_machine(node));
  }
  for (const NodeId node : unreachable_nodes) machines.erase(topology.get_machine(node));
  return machines.empty() && topology.get_copy_count() > 1;
}

// An eviction that leaves one machine lets nothing commit, and discards the copies with which the
// other side of a partition and a node outside the job could continue. Returns the nodes outside
// the job that could supply a second machine, or none if one of them answers.
std::vector<NodeId> find_awaited_non_members(const NodeView& view, const Prober& prober,
                                             const std::set<NodeId>& unreachable_nodes) {
  const Topology topology(view.options.layout, view.record->configuration.members);
  if (!is_last_reachable_machine(view, prober, topology, unreachable_nodes)) return {};
  std::vector<NodeId> nodes;
  for (NodeId node{0}; to_index(node) < view.get_node_count(); node = get_next(node)) {
    if (view.get_incarnation(node) != 0 ||
        topology.get_machine(node) == topology.get_machine(view.get_node())) {
      continue;
    }
    const auto contact = view.non_member_contact_times.find(node);
    if (contact != view.non_member_contact_times.end() &&
        view.now - contact->second < view.get_suspicion_timeout()) {
      return {};
    }
    nodes.push_back(node);
  }
  return nodes;
}

void assess_silent_nodes(const NodeView& view, const Prober& prober, const StoreClient& store,
                         FailureAssessment& assessment) {
  std::set<NodeId> unreachable_nodes = view.get_exit_suspects();
  std::vector<Eviction> evictions;
  Duration max_silence{};
  for (const auto& [node, target] : prober.get_targets()) {
    if (view.has_exit_evidence(node, ExitEvidence::fin)) continue;
    const Duration silence = view.now - target.get_answer_time();
    if (silence >= view.get_suspicion_timeout()) unreachable_nodes.insert(node);
    if (silence < view.get_failure_timeout() + target.grace) continue;
    evictions.push_back({node, EvictionCause::timeout, to_milliseconds(silence)});
    max_silence = std::max(max_silence, silence);
  }
  if (evictions.empty()) return;
  const Configuration& configuration = view.record->configuration;
  if (must_defer(view, prober, store, max_silence)) {
    assessment.outage_reason = fmt::format(
        "node {} cannot reach most of the job's nodes, among them {}", to_index(view.get_node()),
        describe_nodes({unreachable_nodes.begin(), unreachable_nodes.end()}));
  } else if (const auto shard = find_confined_shard(configuration, unreachable_nodes)) {
    // Evicting some of these nodes could discard the one copy that is going to return.
    assessment.outage_reason =
        fmt::format("no copy of {} is reachable", describe_shard(configuration, *shard));
  } else if (auto nodes = find_awaited_non_members(view, prober, unreachable_nodes);
             !nodes.empty()) {
    assessment.outage_reason = fmt::format(
        "too few replicas: node {} reaches no other machine, and each shard needs copies on two",
        to_index(view.get_node()));
    assessment.awaited_non_members = std::move(nodes);
  } else if (!prober.expects_reconnections()) {
    assessment.evictions.insert(assessment.evictions.end(), evictions.begin(), evictions.end());
  }
  if (assessment.outage_reason && view.is_behind_firewall())
    *assessment.outage_reason += "; a firewall refuses connections";
}

std::optional<FailedLink> find_failed_link(const NodeView& view, const FailureDetector& detector,
                                           const Prober& prober) {
  const Duration timeout = view.get_failure_timeout();
  std::optional<FailedLink> worst;
  for (const auto& [node, target] : prober.get_targets()) {
    if (prober.is_reachable_by_witness(target) &&
        prober.get_silence(node) >= timeout + target.get_link_grace() &&
        view.now - target.return_time >= timeout &&
        (!worst || target.failed_link_count > worst->peer_failed_link_count)) {
      worst = {node, prober.get_silence(node), target.failed_link_count,
               detector.get_failed_links().size()};
    }
  }
  if (worst) return worst;
  // The eviction then waits for the lease, which this node's peer has kept renewing.
  const Duration max_stall =
      std::max(kMinCongestionTimeout, kCongestionTimeoutFactor * timeout) - view.get_lease_length();
  for (const auto& [node, duration] : detector.get_stalls()) {
    if (duration - detector.get_grace(node) >= max_stall && prober.is_reachable(node)) {
      return FailedLink{node, duration, detector.get_reported_link_count(node),
                        detector.count_impaired_links()};
    }
  }
  return std::nullopt;
}

// Both ends of a link compute the same order: more failed links, then the higher index.
void assess_failed_link(const NodeView& view, const FailedLink& link,
                        FailureAssessment& assessment) {
  NodeId evicted = link.peer;
  NodeId retained = view.get_node();
  if (std::pair(link.own_failed_link_count, retained) >
      std::pair(link.peer_failed_link_count, evicted)) {
    std::swap(evicted, retained);
  }
  const Configuration& configuration = view.record->configuration;
  if (find_confined_shard(configuration, {evicted})) std::swap(evicted, retained);
  if (find_confined_shard(configuration, {evicted})) {
    assessment.outage_reason =
        fmt::format("the link between {} has failed, and each holds the only copy of a shard",
                    describe_nodes({std::min(evicted, retained), std::max(evicted, retained)}));
    return;
  }
  assessment.evictions.push_back(
      {evicted, EvictionCause::failed_link, to_milliseconds(link.silence), retained});
}

}  // namespace

FailureAssessment assess_failures(const NodeView& view, const FailureDetector& detector,
                                  const Prober& prober, const StoreClient& store) {
  FailureAssessment assessment;
  assess_exited_nodes(view, prober, assessment);
  assess_silent_nodes(view, prober, store, assessment);
  if (!assessment.evictions.empty() || assessment.outage_reason || prober.expects_reconnections())
    return assessment;
  if (const auto link = find_failed_link(view, detector, prober)) {
    if (!must_defer(view, prober, store, link->silence)) {
      assess_failed_link(view, *link, assessment);
    }
  }
  return assessment;
}

}  // namespace tidemark::membership
