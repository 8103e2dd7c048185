#include "etcd/managed/voter_pair.h"

#include <asio/ip/address.hpp>

#include "etcd/client/etcd_api.h"

namespace tidemark::etcd {
namespace {

// A drained node restarts its host's member only if no other node has done so in this time.
constexpr std::chrono::seconds kHandoverTimeout{5};

// etcd connects to a loopback address without the proxy, which therefore cannot exclude removed
// members. Throws std::system_error if one still listens on such an address.
void check_removed_loopback_members(const ClusterLayout& layout, const ClusterView& view) {
  for (const NodeId node : layout.get_nodes()) {
    const std::string& host = layout.get_host(node);
    asio::error_code error;
    if ((host == "localhost" || asio::ip::make_address(host, error).is_loopback()) &&
        !contains_element(view.get_nodes(), node)) {
      open_listener({host, layout.get_port(node, Port::peer)});
    }
  }
}

// Returns the member list with which an empty process takes the identity of a lost voter of `view`.
// Blocks. Throws std::exception if `survivor` does not answer, or a removed member may reach it.
std::vector<MemberIdentity> list_members_for_restart(const ClusterLayout& layout,
                                                     const EtcdCredentials& credentials,
                                                     const ClusterView& view, NodeId survivor) {
  check_removed_loopback_members(layout, view);
  // etcd requires the survivor's list, whose learner may be more recent than the view.
  EtcdClient client(get_member_client_options(layout, survivor, credentials));
  std::vector<MemberIdentity> members;
  for (const ListedMember& member : list_members(client)) {
    members.push_back(layout.parse_peer_url(member.peer_url));
  }
  return members;
}

}  // namespace

VoterPair::VoterPair(const ClusterLayout& member_layout, const EtcdCredentials& credentials,
                     ClusterState& state, Discovery& discovery)
    : layout_(member_layout),
      credentials_(credentials),
      state_(state),
      discovery_(discovery),
      client_(get_member_client_options(member_layout, member_layout.get_self(), credentials)),
      handover_(member_layout, credentials, state, discovery) {}

std::optional<MemberOptions> VoterPair::plan_restart(MemberOptions options) {
  return layout_.has_voter_pair() ? plan_restart_on_two_hosts(std::move(options))
                                  : plan_restart_in_reduced_cluster(std::move(options));
}

std::optional<MemberOptions> VoterPair::plan_restart_in_reduced_cluster(MemberOptions options) {
  const std::vector<MemberIdentity> voters = state_.get_status().view.get_voters();
  if (voters.size() != kPairVoterCount) return std::nullopt;
  const size_t own_index = voters[0].node == layout_.get_self() ? 0 : 1;
  const MemberIdentity& survivor = voters[1 - own_index];
  options.identity = voters[own_index];
  if (options.identity.node != layout_.get_self()) return std::nullopt;
  options.is_initial_member = false;
  try {
    // The survivor's status must be produced after the lost process has ended.
    check_member_ports(layout_);
    const StatusMap statuses = discovery_.exchange_statuses({survivor.node});
    if (statuses.empty()) return std::nullopt;
    const NodeStatus& status = statuses.at(survivor.node);
    if (status.identity != survivor || status.view.get_voters() != voters ||
        !(status.has_complete_log || (status.had_complete_log && is_promotion_unknown(status)))) {
      return std::nullopt;
    }
    options.members = list_members_for_restart(layout_, credentials_, status.view, survivor.node);
  } catch (const std::exception&) {
    return std::nullopt;
  }
  state_.adopt_identity(options.identity);
  return options;
}

bool VoterPair::is_promotion_unknown(const NodeStatus& status) const {
  const auto is_announced_learner = [&](const auto& member) {
    return member.is_learner && member.id == status.announced_learner_id;
  };
  const auto learner = std::ranges::find_if(status.view.members, is_announced_learner);
  if (learner == status.view.members.end()) return false;
  EtcdClient survivor_client(
      get_member_client_options(layout_, status.identity.node, credentials_));
  EtcdClient learner_client(
      get_member_client_options(layout_, learner->identity.node, credentials_));
  for (EtcdClient* client : {&survivor_client, &learner_client}) {
    const MemberStatus member_status = read_member_status(*client);
    if (member_status.applied_index < member_status.committed_index) return false;
  }
  const MemberStatus learner_status = read_member_status(learner_client);
  return learner_status.is_learner && learner_status.member_id == learner->id &&
         std::ranges::any_of(list_members(survivor_client), is_announced_learner);
}

std::optional<MemberOptions> VoterPair::plan_restart_on_two_hosts(MemberOptions options) {
  // Before the first election the ports are reserved for the initial member.
  const NodeStatus own_status = state_.get_status();
  if (own_status.identity.node != layout_.get_self() && !own_status.view.is_known()) return {};
  try {
    check_member_ports(layout_);
  } catch (const std::exception&) {
    vacancy_time_.reset();
    return std::nullopt;
  }
  const auto now = std::chrono::steady_clock::now();
  if (!vacancy_time_) vacancy_time_ = now;
  const bool is_overdue = now - *vacancy_time_ >= kHandoverTimeout;
  if (state_.is_drained(own_status.identity.node) && !is_overdue) return std::nullopt;
  const LogHandover::Action action = handover_.plan_start(options, is_overdue);
  if (action == LogHandover::Action::wait_for_sibling) return std::nullopt;
  if (action == LogHandover::Action::take_files) return options;

  const std::vector<NodeId> nodes = list_nodes_of_other_hosts(layout_.get_nodes());
  for (const auto& [node, status] : discovery_.exchange_statuses(nodes)) {
    options.members = status.view.is_known() ? status.view.get_identities() : status.proposal;
    // An initial member that has just received the proposal starts under its own identity.
    if (!status.has_complete_log || options.members.empty() ||
        contains_element(options.members, own_status.identity)) {
      continue;
    }
    for (const MemberIdentity& identity : options.members) {
      if (identity.node == layout_.get_self()) options.identity = identity;
    }
    // etcd accepts only an initial member before its first election, and none after it. Without a
    // view, either may be the case, and the register is still empty.
    options.is_initial_member = !status.view.is_known() && restart_count_++ % 2 == 0;
    return options;
  }
  return std::nullopt;
}

std::vector<NodeId> VoterPair::list_nodes_of_other_hosts(std::vector<NodeId> nodes) const {
  std::erase_if(nodes, [&](NodeId node) {
    return layout_.get_host(node) == layout_.get_host(layout_.get_self());
  });
  return nodes;
}

bool VoterPair::has_survivor(const ClusterView& view) {
  const std::vector<MemberIdentity> voters = view.get_voters();
  if (voters.size() != kPairVoterCount) return false;
  const StatusMap statuses = discovery_.exchange_statuses(
      list_nodes_of_other_hosts(layout_.has_voter_pair() ? layout_.get_nodes() : view.get_nodes()));
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const NodeStatus& status = entry.second;
    return status.has_complete_log && !status.is_member_hung && status.view.get_voters() == voters;
  });
}

bool VoterPair::can_restart_hung_member() {
  const NodeStatus own_status = state_.get_status();
  return own_status.is_member_hung && has_survivor(own_status.view);
}

bool VoterPair::try_begin_handover(const MemberProcess& member, const MemberOptions& options,
                                   std::optional<DataDirectory>& offer) {
  const NodeStatus own_status = state_.get_status();
  if (!layout_.has_voter_pair() || !state_.is_drained(own_status.identity.node)) return false;
  std::vector<NodeId> siblings = layout_.get_nodes();
  std::erase_if(siblings, [&](NodeId node) {
    return state_.is_drained(node) ||
           layout_.get_host(node) != layout_.get_host(layout_.get_self());
  });
  if (discovery_.exchange_statuses(siblings).empty()) return false;
  state_.clear_complete_log();
  vacancy_time_.reset();
  if (has_survivor(own_status.view)) {
    state_.renew_identity();
    if (own_status.has_complete_log && !own_status.is_member_hung)
      handover_.offer_files(member, options, offer);
    return true;
  }
  if (own_status.has_complete_log) state_.mark_log_complete(own_status);
  return false;
}

bool VoterPair::is_in_every_quorum(const NodeStatus& status) {
  if (layout_.has_voter_pair()) return true;
  const std::vector<MemberIdentity> voters = status.view.get_voters();
  if (voters.size() != kPairVoterCount || !contains_element(voters, status.identity) ||
      status.view.has_learner(status.announced_learner_id)) {
    return false;
  }
  // The exchange delivers the view, after which neither node requests the removal of a voter.
  StatusMap statuses = discovery_.exchange_statuses({voters[0].node, voters[1].node});
  std::erase_if(statuses, [](const auto& entry) { return !entry.second.pending_removals.empty(); });
  return statuses.size() == kPairVoterCount;
}

void VoterPair::verify_log() {
  if (!state_.get_status().has_complete_log) handover_.verify_files();
  const NodeStatus status = state_.get_status();
  if (status.has_complete_log || !is_in_every_quorum(status)) return;
  // A linearizable read returns only after the member has applied every committed entry.
  read_key(client_, "/");
  state_.mark_log_complete(status);
  discovery_.accelerate_gossip();
}

}  // namespace tidemark::etcd
