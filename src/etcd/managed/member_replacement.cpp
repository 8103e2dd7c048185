#include "etcd/managed/member_replacement.h"

#include <spdlog/spdlog.h>

#include "etcd/client/etcd_api.h"
#include "etcd/managed/member_process.h"
#include "etcd/managed/redundancy.h"
#include "etcd/managed/voter_placement.h"

namespace tidemark::etcd {
namespace {

constexpr std::chrono::milliseconds kLeaderPollInterval{50};
constexpr std::chrono::milliseconds kFollowerPollInterval{250};
// A learner that has not caught up by then is replaced.
constexpr std::chrono::seconds kLearnerTimeout{20};
constexpr size_t kCandidateSampleSize = 4;

}  // namespace

MemberReplacement::MemberReplacement(const ClusterLayout& layout,
                                     const EtcdCredentials& credentials, ClusterState& state,
                                     Discovery& discovery,
                                     std::chrono::milliseconds failure_timeout)
    : layout_(layout),
      credentials_(credentials),
      state_(state),
      discovery_(discovery),
      failure_timeout_(failure_timeout),
      client_(get_member_client_options(layout, layout.get_self(), credentials)) {}

std::optional<ClusterView> MemberReplacement::read_leader_view() {
  const MemberStatus status = read_member_status(client_);
  if (!status.is_leader) return std::nullopt;
  ClusterView view{status.cluster_id, status.applied_index};
  for (const ListedMember& member : list_members(client_)) {
    view.members.push_back({layout_.parse_peer_url(member.peer_url), member.id, member.is_learner});
  }
  std::sort(view.members.begin(), view.members.end());

  const ClusterView known_view = state_.get_status().view;
  if (view.members == known_view.members) return view;
  // The list carries no index, so it is read between two equal ones.
  if (read_member_status(client_).applied_index != view.raft_index) return std::nullopt;
  state_.merge_view(view);
  discovery_.accelerate_gossip();
  // A deposed leader may be behind the known view.
  return state_.get_status().view.members == view.members ? std::optional(view) : std::nullopt;
}

void MemberReplacement::poll_members(std::chrono::milliseconds interval) {
  const ClusterView view = state_.get_status().view;
  const auto now = std::chrono::steady_clock::now();
  decltype(first_poll_times_) poll_times;
  for (const ClusterMember& member : view.members) {
    poll_times.insert(*first_poll_times_.try_emplace(member.id, now).first);
  }
  first_poll_times_ = std::move(poll_times);
  discovery_.poll_nodes(view.get_nodes(), interval);
}

std::vector<ClusterMember> MemberReplacement::find_live_members(const ClusterView& view) const {
  const std::optional<std::vector<NodeId>> job_members = state_.get_job_members();
  std::vector<ClusterMember> live_members;
  std::vector<ClusterMember> answering_members;
  bool has_learner = false;
  for (const ClusterMember& member : view.members) {
    has_learner = has_learner || member.is_learner;
    const auto first_poll = first_poll_times_.find(member.id);
    std::optional<Probe> probe = state_.get_probe(member.identity.node);
    if (!probe || first_poll == first_poll_times_.end() || probe->start_time < first_poll->second) {
      probe = Probe{.identity = member.identity};
    }
    if (probe->identity == member.identity && !probe->is_member_hung) {
      answering_members.push_back(member);
      live_members.push_back(member);
    } else if (!probe->identity &&
               (!job_members || contains_element(*job_members, member.identity.node) ||
                probe->silence < failure_timeout_)) {
      live_members.push_back(member);
    }
  }
  // Three voters survive as many failures as four, so the only silent one of four is removed before
  // the job evicts it. The job does not wait for a voter that holds no shard.
  const bool is_silence_sufficient = !has_learner &&
                                     view.members.size() == kMinRedundantVoterCount + 1 &&
                                     answering_members.size() == kMinRedundantVoterCount;
  return is_silence_sufficient ? answering_members : live_members;
}

bool MemberReplacement::advance_replacement() {
  poll_members(kFollowerPollInterval);
  const std::optional<ClusterView> view = read_leader_view();
  if (!view || layout_.has_voter_pair()) return false;
  // The exchange also tells a new learner to start.
  poll_members(kLeaderPollInterval);

  const std::vector<ClusterMember> live_members = find_live_members(*view);
  std::optional<ClusterMember> lost_voter;
  std::optional<ClusterMember> learner;
  for (const ClusterMember& member : view->members) {
    if (member.is_learner) {
      learner = member;
    } else if (!contains_element(live_members, member)) {
      lost_voter = member;
    }
  }
  const size_t voter_count = view->members.size() - (learner ? 1 : 0);

  // This request throws without a quorum. A removal would then stay in the log, and take effect on
  // the voter that QuorumRestorer restarts.
  if (lost_voter && voter_count == kMinRedundantVoterCount) read_key(client_, "/");
  // A removal leaves two voters or more, so one host never has a quorum. Bootstrap relies on it.
  // The third voter is removed even without a replacement, because VoterPair needs exactly two.
  if (lost_voter && state_.record_pending_removal(lost_voter->identity)) {
    remove_member(*lost_voter);
    return true;
  }
  if (learner) {
    advance_learner(*view, *learner, !contains_element(live_members, *learner));
    return true;
  }
  std::vector<ClusterMember> staying_voters = view->members;
  std::erase_if(staying_voters,
                [&](const ClusterMember& voter) { return state_.is_drained(voter.identity.node); });
  const bool has_drained_voter = staying_voters.size() < voter_count;
  std::vector<NodeId> usable_nodes = state_.get_job_members().value_or(layout_.get_nodes());
  for (const ClusterMember& voter : staying_voters) usable_nodes.push_back(voter.identity.node);
  const size_t target_count = select_voter_count(layout_, usable_nodes);
  if (voter_count < target_count + size_t{has_drained_voter} || staying_voters.empty()) {
    std::optional<MemberIdentity> candidate = find_candidate(view->members);
    // A host gets a second member only if the drained one cannot be removed first.
    if (!candidate && has_drained_voter &&
        (voter_count <= kPairVoterCount || staying_voters.empty()))
      candidate = find_candidate(staying_voters);
    if (candidate) {
      add_learner(client_, layout_.get_peer_url(*candidate));
      return true;
    }
  }
  if (!has_drained_voter) return spread_voters(*view, target_count);
  remove_leaving_voter(*view, std::bind_front(&ClusterState::is_drained, &state_));
  return true;
}

bool MemberReplacement::spread_voters(const ClusterView& view, size_t target_count) {
  const std::vector<uint32_t>& domains = layout_.get_domain_indices();
  const std::vector<NodeId> voters = view.get_nodes();
  if (domains.empty() || voters.size() < target_count) return false;
  if (voters.size() > target_count) {
    const NodeId surplus_voter = select_surplus_voter(domains, voters, layout_.get_self());
    remove_leaving_voter(view, [&](NodeId node) { return node == surplus_voter; });
    return true;
  }
  const std::optional<MemberIdentity> candidate = probe_candidates(
      view.members, find_spreading_candidates(
                        domains, voters, state_.get_job_members().value_or(std::vector<NodeId>())));
  if (candidate) add_learner(client_, layout_.get_peer_url(*candidate));
  return candidate.has_value();
}

void MemberReplacement::remove_leaving_voter(const ClusterView& view,
                                             const std::function<bool(NodeId)>& is_leaving) {
  // A quorum may need the leaving voter until a silent one has been replaced.
  const StatusMap statuses = discovery_.exchange_statuses(view.get_nodes());
  std::vector<ClusterMember> leaving_voters;
  std::vector<ClusterMember> other_voters;
  for (const ClusterMember& member : view.members) {
    const auto status = statuses.find(member.identity.node);
    const bool is_running = status != statuses.end() && !status->second.is_member_hung &&
                            status->second.identity == member.identity;
    if (is_leaving(member.identity.node)) {
      // The removal of a silent one helps every quorum, and no host may keep two members.
      const std::string& host = layout_.get_host(member.identity.node);
      const bool is_urgent =
          !is_running || std::ranges::count(view.get_nodes(), host, [&](NodeId node) {
                           return layout_.get_host(node);
                         }) > 1;
      leaving_voters.insert(is_urgent ? leaving_voters.begin() : leaving_voters.end(), member);
    } else if (is_running) {
      other_voters.push_back(member);
    } else {
      return;
    }
  }
  if (leaving_voters.empty() || other_voters.empty()) return;
  // A leader that removed itself would leave the cluster waiting for an election.
  if (is_leaving(layout_.get_self())) return transfer_leadership(client_, other_voters.front().id);
  read_key(client_, "/");
  if (state_.record_pending_removal(leaving_voters.front().identity))
    remove_member(leaving_voters.front());
}

std::optional<MemberIdentity> MemberReplacement::find_candidate(
    const std::vector<ClusterMember>& members) {
  std::vector<NodeId> staying_nodes;
  for (const ClusterMember& member : members) {
    if (!state_.is_drained(member.identity.node)) staying_nodes.push_back(member.identity.node);
  }
  // A restarted node need not wait until the job has admitted it.
  for (const std::vector<NodeId>& nodes :
       {state_.get_job_members().value_or(layout_.get_nodes()), layout_.get_nodes()}) {
    for (std::vector<NodeId>& group :
         group_candidates(layout_.get_domain_indices(), staying_nodes, nodes)) {
      if (auto candidate = probe_candidates(members, std::move(group))) return candidate;
    }
  }
  return std::nullopt;
}

std::optional<MemberIdentity> MemberReplacement::probe_candidates(
    const std::vector<ClusterMember>& members, std::vector<NodeId> candidates) {
  std::erase_if(candidates, [&](NodeId node) {
    return state_.is_drained(node) ||
           std::any_of(members.begin(), members.end(), [&](const ClusterMember& member) {
             return layout_.get_host(member.identity.node) == layout_.get_host(node);
           });
  });
  if (candidates.empty()) return std::nullopt;
  // Waiting for a silent node would delay the reaction to the next failure.
  const auto first_silent = std::partition(candidates.begin(), candidates.end(), [&](NodeId node) {
    const std::optional<Probe> probe = state_.get_probe(node);
    return !probe || probe->identity;
  });
  discovery_.poll_nodes(sample_nodes({first_silent, candidates.end()}, kCandidateSampleSize),
                        kFollowerPollInterval);
  candidates.erase(first_silent, candidates.end());
  const StatusMap statuses =
      discovery_.exchange_statuses(sample_nodes(candidates, kCandidateSampleSize));
  std::vector<NodeId> answering_nodes;
  for (const auto& [node, status] : statuses) {
    if (!status.is_member_hung && status.view.cluster_id == state_.get_status().view.cluster_id) {
      answering_nodes.push_back(node);
    }
  }
  if (answering_nodes.empty()) return std::nullopt;
  return statuses.at(sample_nodes(answering_nodes, 1)[0]).identity;
}

bool MemberReplacement::announce_promotion(const ClusterView& view, const ClusterMember& learner) {
  // After the announcement, the restart of a voter needs the learner too. This request throws
  // until the learner has caught up, which keeps that interval short. A removed member of the same
  // node may still answer on the learner's port.
  EtcdClient learner_client(
      get_member_client_options(layout_, learner.identity.node, credentials_));
  if (read_member_status(learner_client).member_id != learner.id) return false;
  // This request throws if the other voter has failed in the meantime.
  read_key(client_, "/");

  state_.merge_announced_learner(learner.id);
  StatusMap statuses = discovery_.exchange_statuses(view.get_nodes());
  std::erase_if(statuses,
                [&](const auto& entry) { return entry.second.announced_learner_id != learner.id; });
  return statuses.size() == view.members.size();
}

void MemberReplacement::advance_learner(const ClusterView& view, const ClusterMember& learner,
                                        bool is_lost) {
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(learner_id_, learner.id) != learner.id)
    learner_deadline_ = now + kLearnerTimeout;
  if (is_lost || now > learner_deadline_) {
    remove_member(learner);
    return;
  }
  if (!announce_promotion(view, learner)) return;
  promote_learner(client_, learner.id);
  spdlog::debug("node {} has become an etcd member", to_index(learner.identity.node));
}

void MemberReplacement::remove_member(const ClusterMember& member) {
  etcd::remove_member(client_, member.id);
  spdlog::debug("removed the etcd member of node {}", to_index(member.identity.node));
}

}  // namespace tidemark::etcd
