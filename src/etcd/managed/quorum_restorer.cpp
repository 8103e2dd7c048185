#include "etcd/managed/quorum_restorer.h"

#include "etcd/client/etcd_api.h"
#include "etcd/client/etcd_store.h"

namespace tidemark::etcd {
namespace {

// The survivor's node surveys all nodes in each round.
constexpr size_t kMaxNodeCount = 64;

bool is_restorable(const ClusterLayout& layout, const ClusterView& view) {
  return layout.get_nodes().size() <= kMaxNodeCount &&
         view.members.size() == kMinRedundantVoterCount &&
         view.get_voters().size() == kMinRedundantVoterCount;
}

}  // namespace

void send_final_status(const ClusterLayout& layout, ClusterState& state, Discovery& discovery) {
  state.finalize_status();
  const ClusterView view = state.get_status().view;
  if (is_restorable(layout, view)) discovery.exchange_statuses(view.get_nodes());
}

QuorumRestorer::QuorumRestorer(const ClusterLayout& layout, const EtcdCredentials& credentials,
                               ClusterState& state, Discovery& discovery)
    : layout_(layout),
      state_(state),
      discovery_(discovery),
      client_(get_member_client_options(layout, layout.get_self(), credentials)) {}

std::optional<StatusMap> QuorumRestorer::survey_nodes(const ClusterView& view) {
  StatusMap statuses = discovery_.exchange_statuses(layout_.get_nodes());
  std::erase_if(statuses, [&](const auto& entry) {
    const auto& [node, status] = entry;
    return status.view.cluster_id != view.cluster_id || status.view.members != view.members ||
           (node != layout_.get_self() &&
            (status.has_member || contains_element(view.get_voters(), status.identity)));
  });
  if (statuses.size() != layout_.get_nodes().size()) return std::nullopt;
  return statuses;
}

bool QuorumRestorer::is_survivor_current(const ClusterView& view, const StatusMap& statuses) {
  std::vector<ClusterMember> members;
  for (const ListedMember& member : list_members(client_))
    members.push_back({layout_.parse_peer_url(member.peer_url), member.id, member.is_learner});
  if (!std::ranges::is_permutation(members, view.members)) return false;

  const uint64_t applied_version = read_applied_version(client_, get_store_key(view.cluster_id));
  std::map<NodeId, uint64_t> versions = state_.get_final_versions();
  for (const auto& [node, status] : statuses) {
    versions[node] = std::max(versions[node], status.job_version);
    if (std::max(versions[node], status.returned_version) > applied_version) return false;
  }
  return state_.are_members_in_known_versions(versions);
}

void QuorumRestorer::permit_restart() {
  const NodeStatus status = state_.get_status();
  std::vector<MemberIdentity> lost_voters = status.view.get_voters();
  const auto is_replaced = [&](const MemberIdentity& voter) {
    const std::optional<Probe> probe = state_.get_probe(voter.node);
    return probe && probe->identity && probe->identity != voter;
  };
  const bool is_survivor =
      is_restorable(layout_, status.view) && std::erase(lost_voters, status.identity) != 0 &&
      std::ranges::all_of(lost_voters, is_replaced) && survey_nodes(status.view).has_value();
  // The other members have ended before the second survey, so they answer no later store call.
  state_.set_sole_survivor(is_survivor);
  if (!is_survivor) return;
  const std::optional<StatusMap> statuses = survey_nodes(status.view);
  // Two empty voters could elect each other, so it is always the first one that restarts.
  if (statuses && is_survivor_current(status.view, *statuses))
    state_.set_restoring_identity(statuses->at(lost_voters[0].node).identity);
}

std::optional<MemberOptions> QuorumRestorer::plan_restart(MemberOptions options) {
  const NodeStatus own_status = state_.get_status();
  options.members = own_status.view.get_voters();
  const auto voter = std::ranges::find(options.members, layout_.get_self(), &MemberIdentity::node);
  if (!is_restorable(layout_, own_status.view) || voter == options.members.end())
    return std::nullopt;
  for (const auto& [node, status] : discovery_.exchange_statuses(own_status.view.get_nodes())) {
    if (status.restoring_identity != own_status.identity ||
        status.view.members != own_status.view.members) {
      continue;
    }
    // The permitted identity never returns, so the permission is used once.
    state_.adopt_identity(*voter);
    options.identity = *voter;
    options.is_initial_member = false;
    return options;
  }
  return std::nullopt;
}

}  // namespace tidemark::etcd
