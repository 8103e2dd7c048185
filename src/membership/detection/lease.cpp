#include "membership/detection/lease.h"

#include <functional>
#include <utility>

#include "common/overloaded.h"

namespace tidemark::membership {
namespace {

constexpr int kRequestsPerLease = 4;
constexpr Duration kExitExtension = 24h;

// The other nodes of `shard`, if `node` has a replica of it.
std::optional<std::set<NodeId>> find_other_replicas(const ShardPlacement& shard, NodeId node) {
  if (std::ranges::count(shard.replicas, node, &Replica::node) == 0) return std::nullopt;
  std::set<NodeId> nodes;
  for (const Replica& replica : shard.replicas) nodes.insert(replica.node);
  nodes.erase(node);
  return nodes;
}

}  // namespace

std::set<NodeId> find_partners(const Configuration& configuration, NodeId node) {
  std::set<NodeId> partners;
  for (const ShardPlacement& shard : configuration.shards) {
    if (auto nodes = find_other_replicas(shard, node)) partners.merge(*nodes);
  }
  return partners;
}

Duration Lease::get_remaining_time() const {
  return is_extended_for_exit_ ? kExitExtension : renewal_time_ + view_.get_lease_length() - now_;
}

bool Lease::is_exempt(NodeId node) const {
  if (!is_stopping_ || get_remaining_time() <= 0s) return false;
  const bool has_final_grant = final_grantors_.contains({node, view_.get_incarnation(node)});
  return view_.has_exit_evidence(node,
                                 has_final_grant ? ExitEvidence::refusal : ExitEvidence::proof);
}

bool Lease::has_final_quorum() const {
  return std::ranges::any_of(quorums_, [&](const std::set<NodeId>& nodes) {
    return std::ranges::all_of(nodes, [&](NodeId node) {
      return final_grantors_.contains({node, view_.get_incarnation(node)}) ||
             view_.has_exit_evidence(node, ExitEvidence::proof);
    });
  });
}

void Lease::handle_tick(Duration elapsed) {
  now_ += elapsed;
  const bool has_exempt_quorum = std::ranges::any_of(quorums_, [&](const std::set<NodeId>& nodes) {
    return !nodes.empty() && std::ranges::all_of(nodes, std::bind_front(&Lease::is_exempt, this));
  });
  if (!view_.modes.has_restartable || quorums_.front().empty() || has_exempt_quorum) {
    renewal_time_ = now_;
  } else if (now_ - request_time_ >= view_.get_lease_length() / kRequestsPerLease &&
             now_ >= suspension_end_time_) {
    send_requests();
  }
}

// A shard that is being copied may have other replicas in the next epoch, which this node might
// never see. If every shard is, only the set of all partners includes a survivor of each eviction.
void Lease::handle_record() {
  std::set<std::set<NodeId>> quorums;
  for (const ShardPlacement& shard : view_.record->configuration.shards) {
    const auto partners = find_other_replicas(shard, view_.get_node());
    if (partners && std::ranges::all_of(shard.replicas, &Replica::is_in_sync)) {
      quorums.insert(*partners);
    }
  }
  if (quorums.empty()) quorums.insert(find_partners(view_.record->configuration, view_.get_node()));
  quorums_.assign(quorums.begin(), quorums.end());
  // The nodes that have not answered may have been evicted.
  if (renewal_time_ < request_time_) request_time_ = kDistantPast;
}

void Lease::send_requests() {
  std::set<NodeId> nodes = quorums_.front();
  const bool is_overdue =
      renewal_time_ < request_time_ || get_remaining_time() < view_.get_lease_length() / 2;
  if (is_overdue) {
    for (const std::set<NodeId>& quorum : quorums_) nodes.insert(quorum.begin(), quorum.end());
  }
  request_time_ = now_;
  for (const NodeId node : nodes) {
    view_.send_datagram(node, LeaseRequest{static_cast<uint64_t>(now_.count())});
  }
}

void Lease::handle_message(NodeId source, const MessageBody& body) {
  std::visit(Overloaded{[&](const LeaseGrant& grant) {
                          if (grant.is_final)
                            final_grantors_.insert({source, view_.get_incarnation(source)});
                          handle_grant(source, Duration(grant.request.time_ns));
                        },
                        [&](const RelayedProbe&) { handle_failed_link(); },
                        [&](const RelayedReply& reply) {
                          if (reply.origin == view_.get_node()) handle_failed_link();
                        },
                        [](const auto& /*unrelated*/) {}},
             body);
}

void Lease::handle_grant(NodeId source, Duration request_time) {
  if (request_time <= renewal_time_) return;
  granted_times_[source] = std::max(granted_times_[source], request_time);
  const auto quorum = std::ranges::find_if(quorums_, [&](const std::set<NodeId>& nodes) {
    return std::ranges::all_of(nodes, [&](NodeId node) {
      return granted_times_[node] >= request_time || is_exempt(node);
    });
  });
  if (quorum == quorums_.end()) return;
  renewal_time_ = request_time;
  std::iter_swap(quorums_.begin(), quorum);
}

// Either end of a failed link may be evicted, which would have to wait for a renewed lease. Reports
// that arrive all at once have accumulated during a pause, and are no evidence.
void Lease::handle_failed_link() {
  const Duration lifetime = view_.get_lease_length() / 2;
  if (now_ - last_link_report_time_ > lifetime) first_link_report_time_ = now_;
  last_link_report_time_ = now_;
  if (now_ - first_link_report_time_ >= lifetime / 4) suspension_end_time_ = now_ + lifetime;
}

void LeaseGrantor::handle_tick(Duration elapsed) {
  now_ += elapsed;
  for (const NodeId node : undated_grants_) expiry_times_[node] = now_ + view_.get_lease_length();
  undated_grants_.clear();
  remove_fenced_partners();
  grant_pending_requests();
}

void LeaseGrantor::handle_record() {
  revoked_nodes_.clear();
  for (const NodeId node : partners_) {
    if (view_.record->has_withdrawn(node)) withdrawn_partners_.insert(node);
  }
  remove_fenced_partners();
  std::erase_if(pending_requests_,
                [&](const auto& entry) { return view_.get_incarnation(entry.first) == 0; });
  // A new partner may have a lease from a quorum that did not include this node, and after
  // completed copies any partner may have one from a quorum that no longer exists.
  if (completed_copy_count_ != view_.record->completed_copy_count) partners_.clear();
  completed_copy_count_ = view_.record->completed_copy_count;
  std::set<NodeId> partners = find_partners(view_.record->configuration, view_.get_node());
  std::ranges::set_difference(partners, partners_,
                              std::inserter(undated_grants_, undated_grants_.end()));
  partners_ = std::move(partners);
}

void LeaseGrantor::handle_request(NodeId source, const LeaseRequest& request) {
  pending_requests_[source] = request;
  grant_pending_requests();
}

// A grant to a node that does not answer probes would only delay its eviction.
void LeaseGrantor::grant_pending_requests() {
  std::erase_if(pending_requests_, [&](const auto& entry) {
    const auto& [node, request] = entry;
    if (revoked_nodes_.contains(node) || prober_.is_silent(node)) return false;
    undated_grants_.insert(node);
    view_.send_datagram(node, LeaseGrant{request, is_stopping_});
    return true;
  });
}

bool LeaseGrantor::revoke_leases(const std::vector<NodeId>& nodes) {
  revoked_nodes_.insert(nodes.begin(), nodes.end());
  return std::ranges::all_of(nodes, std::bind_front(&LeaseGrantor::has_grant_expired, this));
}

bool LeaseGrantor::has_grant_expired(NodeId node) {
  return !is_stopping_ && !undated_grants_.contains(node) && expiry_times_[node] <= now_;
}

// A node that is a member again has ended its earlier incarnation's workers.
void LeaseGrantor::remove_fenced_partners() {
  std::erase_if(withdrawn_partners_, [&](NodeId node) {
    return view_.get_incarnation(node) != 0 || has_grant_expired(node);
  });
}

void LeaseGrantor::send_final_grants() {
  if (std::exchange(is_stopping_, true)) return;
  for (const NodeId node : partners_) {
    if (!revoked_nodes_.contains(node)) view_.send_message(node, LeaseGrant{.is_final = true});
  }
}

}  // namespace tidemark::membership
