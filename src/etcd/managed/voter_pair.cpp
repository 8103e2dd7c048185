#include "etcd/managed/voter_pair.h"

#include <asio/ip/address.hpp>

#include "etcd/client/etcd_api.h"

namespace tidemark::etcd {
namespace {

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

}  // namespace

VoterPair::VoterPair(const ClusterLayout& member_layout, const EtcdCredentials& credentials,
                     ClusterState& state, Discovery& discovery)
    : layout_(member_layout),
      credentials_(credentials),
      state_(state),
      discovery_(discovery),
      client_(get_member_client_options(member_layout, member_layout.get_self(), credentials)) {}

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
  options.members.clear();
  try {
    // The survivor's status must be produced after the lost process has ended.
    check_member_ports(layout_);
    const StatusMap statuses = discovery_.exchange_statuses({survivor.node});
    if (statuses.empty()) return std::nullopt;
    const NodeStatus& status = statuses.at(survivor.node);
    if (!status.has_complete_log || status.identity != survivor ||
        status.view.get_voters() != voters) {
      return std::nullopt;
    }
    check_removed_loopback_members(layout_, status.view);
    // etcd requires the survivor's list, whose learner may be more recent than the view.
    EtcdClient client(get_member_client_options(layout_, survivor.node, credentials_));
    for (const ListedMember& member : list_members(client)) {
      options.members.push_back(layout_.parse_peer_url(member.peer_url));
    }
  } catch (const std::exception&) {
    return std::nullopt;
  }
  state_.adopt_identity(options.identity);
  return options;
}

std::optional<MemberOptions> VoterPair::plan_restart_on_two_hosts(MemberOptions options) {
  // Before the first election the ports are reserved for the initial member.
  const NodeStatus own_status = state_.get_status();
  if (own_status.identity.node != layout_.get_self() && !own_status.view.is_known()) return {};
  try {
    check_member_ports(layout_);
  } catch (const std::exception&) {
    return std::nullopt;
  }

  std::vector<NodeId> nodes = layout_.get_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return layout_.get_host(node) == layout_.get_host(layout_.get_self());
  });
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
  const NodeStatus status = state_.get_status();
  if (status.has_complete_log || !is_in_every_quorum(status)) return;
  // A linearizable read returns only after the member has applied every committed entry.
  read_key(client_, "/");
  state_.mark_log_complete(status);
  discovery_.accelerate_gossip();
}

}  // namespace tidemark::etcd
