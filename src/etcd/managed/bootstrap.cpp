#include "etcd/managed/bootstrap.h"

#include <fmt/format.h>

#include <thread>

#include "etcd/client/http_pool.h"

namespace tidemark::etcd {
namespace {

// How long a silent host delays the cluster. Safety does not depend on it.
constexpr std::chrono::seconds kSilentHostTimeout{3};
constexpr std::chrono::milliseconds kStartTimeoutPerMember{250};
constexpr std::chrono::milliseconds kStartPollInterval{10};
// The exchanges of a survey with more nodes delay each other, so some time out.
constexpr size_t kMaxSingleAttemptNodeCount = 32;
constexpr unsigned kMaxSurveyAttemptCount = 4;

// Only a survey that all nodes answer counts, so one timeout would otherwise repeat all exchanges.
StatusMap collect_statuses(Discovery& discovery, std::vector<NodeId> nodes) {
  const unsigned attempt_count =
      nodes.size() > kMaxSingleAttemptNodeCount ? kMaxSurveyAttemptCount : 1;
  StatusMap statuses;
  for (unsigned attempt = 0; attempt < attempt_count && !nodes.empty(); ++attempt) {
    statuses.merge(discovery.exchange_statuses(nodes));
    std::erase_if(nodes, [&](NodeId node) { return statuses.contains(node); });
  }
  return statuses;
}

}  // namespace

Bootstrap::Bootstrap(const ClusterLayout& layout, ClusterState& state, Discovery& discovery)
    : layout_(layout), state_(state), discovery_(discovery) {}

std::string Bootstrap::advance_bootstrap() {
  const std::vector<NodeId>& initial_nodes = layout_.get_initial_nodes();
  std::string waiting_reason =
      fmt::format("it starts on {} when the nodes of all hosts{} are running",
                  layout_.get_host(initial_nodes[0]),
                  initial_nodes.size() >= kMinRedundantVoterCount ? " but one" : "");
  if (!contains_element(initial_nodes, layout_.get_self())) return waiting_reason;

  // This also spreads a proposal. The identities are read before the survey, so an initial member
  // that accepts the proposal was fresh during all of it, and no cluster can have formed meanwhile.
  const StatusMap initial_statuses = discovery_.exchange_statuses(initial_nodes);
  if (!state_.get_status().is_fresh()) return "its members have not elected a leader";
  for (const NodeId node : initial_nodes) {
    if (initial_statuses.contains(node)) continue;
    waiting_reason += fmt::format("; no answer from {} port {}", layout_.get_host(node),
                                  layout_.get_port(node, Port::discovery));
  }
  if (initial_statuses.size() <= initial_nodes.size() / 2 ||
      initial_statuses.size() + 1 < initial_nodes.size() ||
      initial_statuses.begin()->first != layout_.get_self()) {
    return waiting_reason;
  }
  // The first survey avoids contacting all nodes repeatedly while some have not started.
  if (auto obstacle = survey_nodes(pending_nodes_)) return *obstacle;
  if (auto obstacle = survey_nodes(layout_.get_nodes())) return *obstacle;

  std::vector<MemberIdentity> proposal;
  for (const auto& [node, status] : initial_statuses) proposal.push_back(status.identity);
  // An initial member that has started since the first exchange belongs in the proposal.
  if (proposal.size() < initial_nodes.size() && pending_nodes_.empty()) return waiting_reason;
  state_.merge_proposal(proposal);
  return "its members are starting";
}

std::optional<std::string> Bootstrap::survey_nodes(std::vector<NodeId> nodes) {
  const StatusMap statuses = collect_statuses(discovery_, nodes);
  for (const auto& [node, status] : statuses) {
    if (!status.is_fresh()) {
      pending_nodes_ = {node};
      return fmt::format("node {} knows of an earlier cluster", to_index(node));
    }
  }
  std::erase_if(nodes, [&](NodeId node) { return statuses.contains(node); });
  pending_nodes_ = std::move(nodes);
  if (pending_nodes_.empty()) return std::nullopt;

  const NodeId first = pending_nodes_.front();
  const bool is_one_host =
      std::all_of(pending_nodes_.begin(), pending_nodes_.end(),
                  [&](NodeId node) { return layout_.get_host(node) == layout_.get_host(first); });
  if (is_one_host && layout_.get_target_voter_count() >= kMinRedundantVoterCount &&
      std::chrono::steady_clock::now() - start_time_ > kSilentHostTimeout) {
    return std::nullopt;
  }
  return fmt::format("{} nodes do not answer, the first being node {} at {} port {}",
                     pending_nodes_.size(), to_index(first), layout_.get_host(first),
                     layout_.get_port(first, Port::discovery));
}

void wait_for_preceding_member(const ClusterLayout& layout, const EtcdCredentials& credentials,
                               const std::vector<MemberIdentity>& proposal) {
  size_t index = 0;
  while (proposal.at(index).node != layout.get_self()) ++index;
  const auto deadline =
      std::chrono::steady_clock::now() + static_cast<int>(index) * kStartTimeoutPerMember;
  HttpPool pool(credentials, HttpProtocol::http1);
  while (index > 0 && std::chrono::steady_clock::now() < deadline) {
    pool.start_request(layout.get_peer_url(proposal[index - 1]), "/version", "", "");
    const std::optional<HttpResult> result = pool.wait_for_result(deadline);
    if (result && result->status != 0) return;
    std::this_thread::sleep_for(kStartPollInterval);
  }
}

}  // namespace tidemark::etcd
