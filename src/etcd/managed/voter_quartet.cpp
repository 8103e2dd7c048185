#include "etcd/managed/voter_quartet.h"

#include "etcd/client/etcd_api.h"
#include "etcd/managed/voter_pair.h"

namespace tidemark::etcd {

VoterQuartet::VoterQuartet(const ClusterLayout& layout, const EtcdCredentials& credentials,
                           ClusterState& state, Discovery& discovery)
    : layout_(layout),
      credentials_(credentials),
      state_(state),
      discovery_(discovery),
      client_(get_member_client_options(layout, layout.get_self(), credentials)) {}

StatusMap VoterQuartet::query_survivors(const std::vector<MemberIdentity>& voters) {
  std::vector<NodeId> nodes;
  for (const MemberIdentity& voter : voters) {
    if (voter.node != layout_.get_self()) nodes.push_back(voter.node);
  }
  StatusMap statuses = discovery_.exchange_statuses(nodes);
  std::erase_if(statuses, [&](const auto& entry) {
    const NodeStatus& status = entry.second;
    return !contains_element(voters, status.identity) || status.is_member_hung ||
           status.view.get_voters() != voters;
  });
  return statuses;
}

std::optional<MemberOptions> VoterQuartet::plan_restart(MemberOptions options) try {
  const ClusterView view = state_.get_status().view;
  const std::vector<MemberIdentity> voters = view.get_voters();
  const auto lost_voter = std::ranges::find(voters, layout_.get_self(), &MemberIdentity::node);
  if (!layout_.has_voter_quartet() || voters.size() != kQuartetVoterCount ||
      lost_voter == voters.end()) {
    return std::nullopt;
  }
  // The survivors' statuses must be produced after the lost process has ended.
  check_member_ports(layout_);
  const StatusMap survivors = query_survivors(voters);
  // Three survivors have a quorum, and replace the voter.
  if (survivors.size() != kQuartetVoterCount / 2) return std::nullopt;
  // Both lost voters ask the same survivor, which releases one of them.
  const NodeId arbiter = survivors.begin()->first;
  state_.request_release(voters, arbiter);
  for (const auto& [node, status] : survivors) {
    if (status.quartet.verified_voters.size() != kQuartetVoterCount ||
        status.quartet.released_voters != std::set{*lost_voter}) {
      return std::nullopt;
    }
  }
  options.identity = *lost_voter;
  options.is_initial_member = false;
  options.members = list_members_for_restart(layout_, credentials_, view, arbiter);
  state_.adopt_identity(options.identity);
  return options;
} catch (const std::exception&) {
  return std::nullopt;
}

void VoterQuartet::verify_member() {
  const NodeStatus status = state_.get_status();
  const std::vector<MemberIdentity> voters = status.view.get_voters();
  if (!layout_.has_voter_quartet() || voters.size() != kQuartetVoterCount ||
      !contains_element(voters, status.identity) ||
      status.quartet.verified_voters.contains(status.identity)) {
    return;
  }
  // A linearizable read returns only after the member has applied every committed entry.
  read_key(client_, "/");
  state_.merge_quartet(voters, {.verified_voters = {status.identity}});
  discovery_.poll_nodes(status.view.get_nodes(), {});
}

}  // namespace tidemark::etcd
