#include "membership/detection/prober.h"

#include <utility>

namespace tidemark::membership {
namespace {

constexpr size_t kMaxTargetCount = 64;
constexpr Duration kMaxProbeInterval = 200ms;
// Covers the time between the expiry of a target and its eviction.
constexpr Duration kFinalProbePeriod = 150ms;

}  // namespace

void Prober::add_target(NodeId node, Duration silence) {
  if (node == view_.get_node()) return;
  if (const auto target = targets_.find(node); target != targets_.end()) {
    Target& known = target->second;
    if (!known.has_replied && known.stall_evidence == StallEvidence::none && silence > 0s) {
      known.reply_time = std::min(known.reply_time, view_.now - silence);
      known.grace = 0s;
    }
    return;
  }
  if (targets_.size() >= kMaxTargetCount) {
    // A suspect displaces a target that answers, which add_sample() restores if it needs it.
    const auto answering = std::find_if(targets_.begin(), targets_.end(), [&](const auto& entry) {
      return is_reachable(entry.first);
    });
    if (silence == 0s || answering == targets_.end()) return;
    targets_.erase(answering);
  }
  insert_target(node, silence);
}

void Prober::insert_target(NodeId node, Duration silence) {
  targets_[node] = {.reply_time = view_.now - silence,
                    .grace = silence > 0s ? 0s : view_.get_contact_grace()};
  view_.send_datagram(node, Probe{});
}

void Prober::add_targets(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) add_target(node);
}

void Prober::set_stall_evidence(NodeId node, StallEvidence evidence, Duration silence) {
  const auto entry = targets_.find(node);
  if (entry == targets_.end() || entry->second.grace == 0s) return;
  Target& target = entry->second;
  if (evidence != StallEvidence::none) {
    const bool is_new = target.stall_evidence == StallEvidence::none;
    target.reply_time = std::min(is_new ? view_.now : target.reply_time, view_.now - silence);
  } else if (target.stall_evidence != StallEvidence::none) {
    // On a saturated link, the probes' own connection can take much longer than a stall.
    target = {.reply_time = view_.now, .grace = target.grace};
  }
  target.stall_evidence = evidence;
}

void Prober::add_sample() {
  for (const NodeId node : view_.get_sample(kMajoritySampleSize)) {
    if (!targets_.contains(node)) insert_target(node, 0s);
  }
  for (const NodeId node : get_host_sample()) {
    if (!targets_.contains(node)) insert_target(node, 0s);
  }
}

const std::vector<NodeId>& Prober::get_host_sample() const {
  if (std::exchange(host_sample_version_, view_.get_version()) == view_.get_version())
    return host_sample_;
  host_sample_.clear();
  if (!view_.is_member) return host_sample_;
  const std::vector<uint32_t>& host_indices = view_.options.layout.host_indices;
  const std::vector<Member>& members = view_.record->configuration.members;
  std::map<uint32_t, std::vector<NodeId>> host_members;
  for (const Member& member : members)
    host_members[host_indices[to_index(member.node)]].push_back(member.node);
  const size_t host_count = host_members.size();
  if (host_count < 3 || host_count == members.size()) return host_sample_;
  const auto own_host = host_members.find(host_indices[to_index(view_.get_node())]);
  const size_t own_index = std::distance(host_members.begin(), own_host);
  const size_t count = std::min(kMajoritySampleSize, host_count - 1);
  for (size_t index = 1; index <= count; ++index) {
    const size_t host_index = (own_index + index * host_count / (count + 1)) % host_count;
    const std::vector<NodeId>& nodes =
        std::next(host_members.begin(), static_cast<ptrdiff_t>(host_index))->second;
    host_sample_.push_back(nodes[to_index(view_.get_node()) % nodes.size()]);
  }
  return host_sample_;
}

std::vector<NodeId> Prober::find_witnesses() const {
  std::vector<NodeId> nodes = get_reachable_sample();
  if (!nodes.empty()) return nodes;
  nodes = view_.get_ring_neighbours();
  std::erase_if(nodes, [&](NodeId node) { return !is_reachable(node); });
  return nodes;
}

// The intervals between probes and between connection attempts would add to an outage, so that one
// of less than the timeout could end in an eviction.
void Prober::send_final_probes() {
  if (!view_.is_member || view_.now - final_probe_time_ < kTickInterval) return;
  for (const auto& [node, target] : targets_) {
    const Duration overdue_time =
        view_.now - target.reply_time - view_.get_failure_timeout() - target.get_link_grace();
    if (overdue_time < 0s || overdue_time >= kFinalProbePeriod || !has_majority()) continue;
    final_probe_time_ = view_.now;
    view_.send_datagram(node, Probe{});
    view_.host.redial_node(node);
  }
}

void Prober::send_due_probes() {
  send_final_probes();
  const Duration interval = std::min(kMaxProbeInterval, view_.get_suspicion_timeout() / 3);
  if (targets_.empty() || view_.now - probe_time_ < interval) return;
  probe_time_ = view_.now;
  // One witness per suspect and round limits the load on a peer that many nodes suspect. A suspect
  // may reach few of the witnesses, so one that has reached it is kept.
  const std::vector<NodeId> witnesses = find_witnesses();
  ++round_count_;
  std::map<NodeId, Probe> probes;
  for (const auto& [node, target] : targets_) {
    probes.try_emplace(node);
    if (!view_.is_member || witnesses.empty() || !is_silent(node) ||
        get_silence(node) < target.get_link_grace() ||
        view_.has_exit_evidence(node, ExitEvidence::fin))
      continue;
    const bool has_witness = target.witness && is_reachable(*target.witness) &&
                             view_.now - target.last_relay_time < 2 * interval;
    probes[has_witness ? *target.witness : witnesses[round_count_ % witnesses.size()]]
        .suspects.push_back({node, target.stall_evidence == StallEvidence::observed});
  }
  for (auto& [node, probe] : probes) view_.send_datagram(node, std::move(probe));
}

void Prober::probe_next_node(const std::vector<NodeId>& nodes) {
  if (nodes.empty() || view_.now - single_probe_time_ < kTickInterval) return;
  single_probe_time_ = view_.now;
  view_.send_datagram(nodes[single_probe_count_++ % nodes.size()], Probe{});
}

void Prober::handle_reply(NodeId node) {
  const auto target = targets_.find(node);
  if (target == targets_.end()) return;
  const bool was_isolated =
      get_silence(node) >= view_.get_suspicion_timeout() + target->second.grace && !has_majority();
  record_return(target->second);
  target->second = {.reply_time = view_.now, .has_replied = true};
  // The silence during this node's own isolation is no evidence against its other peers.
  if (was_isolated && has_majority())
    reconnection_deadline_ = view_.now + view_.get_failure_timeout();
}

// One return may be a resumed node. A second one indicates a partition, whose links heal one by
// one.
void Prober::record_return(const Target& target) {
  const Duration timeout = view_.get_failure_timeout();
  if (view_.now - target.get_answer_time() < timeout + target.grace) return;
  reconnection_deadline_ = std::max(
      reconnection_deadline_,
      view_.now + (expects_reconnections() ? timeout : 3 * view_.get_suspicion_timeout() / 2));
}

void Prober::handle_relayed_reply(NodeId witness, const RelayedReply& reply) {
  if (!is_silent(reply.suspect)) return;
  Target& target = targets_.at(reply.suspect);
  record_return(target);
  if (view_.now - target.get_answer_time() >= 3 * view_.get_failure_timeout() / 4 + target.grace)
    target.return_time = view_.now;
  if (!target.first_relay_time) target.first_relay_time = view_.now;
  target.last_relay_time = view_.now;
  target.witness = witness;
  target.failed_link_count = reply.failed_link_count;
}

void Prober::handle_pause() {
  const Duration max_silence = view_.get_failure_timeout() - 2 * view_.get_suspicion_timeout();
  for (auto& [node, target] : targets_) {
    target = {.reply_time = std::max(target.reply_time, view_.now - max_silence),
              .grace = target.grace};
  }
}

Duration Prober::get_silence(NodeId node) const {
  const auto target = targets_.find(node);
  return target == targets_.end() ? 0s : view_.now - target->second.reply_time;
}

bool Prober::is_reachable(NodeId node) const {
  const auto target = targets_.find(node);
  return target != targets_.end() && target->second.has_replied && !is_silent(node) &&
         !view_.exit_suspects.contains(node);
}

bool Prober::is_reachable_by_witness(const Target& target) const {
  const Duration suspicion_timeout = view_.get_suspicion_timeout();
  return target.first_relay_time &&
         target.last_relay_time - *target.first_relay_time >= suspicion_timeout &&
         view_.now - target.last_relay_time < suspicion_timeout;
}

bool Prober::has_link_evidence(NodeId node) const {
  if (!is_silent(node)) return false;
  const Target& target = targets_.at(node);
  return target.has_replied || is_reachable_by_witness(target);
}

std::vector<NodeId> Prober::get_reachable_sample() const {
  std::vector<NodeId> nodes = view_.get_sample(kMajoritySampleSize);
  std::erase_if(nodes, [&](NodeId node) { return !is_reachable(node); });
  return nodes;
}

bool Prober::has_majority() const {
  if (const std::vector<NodeId>& nodes = get_host_sample(); !nodes.empty()) {
    const size_t count = std::ranges::count_if(nodes, std::bind_front(&Prober::is_reachable, this));
    if (2 * (count + 1) > nodes.size() + 1) return true;
    const bool is_alone = std::ranges::none_of(targets_, [&](const auto& entry) {
      return !view_.is_on_same_host(entry.first) && is_reachable(entry.first);
    });
    if (is_alone) return false;
  }
  return 2 * (get_reachable_sample().size() + 1) >=
         view_.get_sample(kMajoritySampleSize).size() + 1;
}

}  // namespace tidemark::membership
