#include "etcd/managed/cluster_state.h"

#include <utility>

#include "etcd/client/crypto.h"

namespace tidemark::etcd {
namespace {

void replace_nonce(NodeStatus& status) {
  status.identity.nonce = create_nonce();
  status.has_complete_log = false;
  status.had_complete_log = false;
}

}  // namespace

std::vector<MemberIdentity> ClusterView::get_identities() const {
  std::vector<MemberIdentity> identities;
  identities.reserve(members.size());
  for (const ClusterMember& member : members) identities.push_back(member.identity);
  return identities;
}

std::vector<NodeId> ClusterView::get_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(members.size());
  for (const ClusterMember& member : members) nodes.push_back(member.identity.node);
  return nodes;
}

std::vector<MemberIdentity> ClusterView::get_voters() const {
  std::vector<MemberIdentity> voters;
  for (const ClusterMember& member : members) {
    if (!member.is_learner) voters.push_back(member.identity);
  }
  return voters;
}

bool ClusterView::has_learner(uint64_t member_id) const {
  return std::any_of(members.begin(), members.end(), [&](const ClusterMember& member) {
    return member.is_learner && member.id == member_id;
  });
}

ClusterState::ClusterState(NodeId self, EndedJob previous_job)
    : status_{.identity = {self, create_nonce()}, .previous_job = std::move(previous_job)} {}

NodeStatus ClusterState::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

std::optional<std::vector<NodeId>> ClusterState::get_job_members() const {
  const std::scoped_lock lock(mutex_);
  return job_members_;
}

void ClusterState::set_job_members(uint64_t version, std::vector<NodeId> members) {
  const std::scoped_lock lock(mutex_);
  if (version <= status_.job_version) return;
  std::erase_if(join_versions_, [&](const auto& entry) {
    return version != status_.job_version + 1 || !std::ranges::binary_search(members, entry.first);
  });
  for (const NodeId node : members) join_versions_.try_emplace(node, version);
  job_members_ = std::move(members);
  status_.job_version = version;
  status_.live_evicted_members.clear();
  for (auto& [node, contact] : contacts_) contact.is_outside_job = false;
}

void ClusterState::set_drained_nodes(std::set<NodeId> nodes) {
  const std::scoped_lock lock(mutex_);
  drained_nodes_ = std::move(nodes);
}

bool ClusterState::is_drained(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  return drained_nodes_.contains(node);
}

bool ClusterState::check_same_run(const NodeStatus& status) {
  const std::scoped_lock lock(mutex_);
  if (status.view.cluster_id == status_.view.cluster_id) return true;
  if (status_.job_version != 0 && status_.belongs_to_job(status.previous_job)) {
    missed_exit_status_ = status.previous_job.exit_status;
  }
  // Bootstrap waits for an exiting node, whose successor can then be an initial member.
  return status.is_exiting || !status.belongs_to_job(status_.previous_job);
}

std::optional<int> ClusterState::find_missed_exit_status() const {
  const std::scoped_lock lock(mutex_);
  return missed_exit_status_;
}

void ClusterState::announce_exit() {
  const std::scoped_lock lock(mutex_);
  status_.is_exiting = true;
}

void ClusterState::finalize_status() {
  const std::scoped_lock lock(mutex_);
  status_.is_final = true;
}

void ClusterState::set_member_hung(bool is_hung) {
  const std::scoped_lock lock(mutex_);
  status_.is_member_hung = is_hung;
}

void ClusterState::set_has_member(bool has_member) {
  const std::scoped_lock lock(mutex_);
  status_.has_member = has_member;
  if (has_member) return;
  status_.is_sole_survivor = false;
  status_.restoring_identity = {};
}

void ClusterState::set_sole_survivor(bool is_sole_survivor) {
  const std::scoped_lock lock(mutex_);
  status_.is_sole_survivor = is_sole_survivor;
  if (!is_sole_survivor) status_.restoring_identity = {};
}

void ClusterState::set_restoring_identity(const MemberIdentity& identity) {
  const std::scoped_lock lock(mutex_);
  status_.restoring_identity = identity;
}

void ClusterState::begin_store_call() {
  const std::scoped_lock lock(mutex_);
  is_store_call_valid_ = true;
}

bool ClusterState::finish_store_call(uint64_t returned_version) {
  const std::scoped_lock lock(mutex_);
  if (!is_store_call_valid_) return false;
  status_.returned_version = std::max(status_.returned_version, returned_version);
  return true;
}

bool ClusterState::are_members_in_known_versions(const std::map<NodeId, uint64_t>& versions) const {
  const std::scoped_lock lock(mutex_);
  return job_members_ && std::ranges::all_of(join_versions_, [&](const auto& entry) {
           const uint64_t version = versions.at(entry.first);
           return version >= entry.second && version <= status_.job_version;
         });
}

std::map<NodeId, uint64_t> ClusterState::get_final_versions() const {
  const std::scoped_lock lock(mutex_);
  return final_versions_;
}

void ClusterState::record_probe(NodeId node, Probe probe) {
  constexpr auto kUnlimitedSilence = std::chrono::steady_clock::duration::max();
  const std::scoped_lock lock(mutex_);
  Probe& latest = probes_[node];
  if (latest.start_time > probe.start_time) return;
  if (probe.identity) {
    silence_start_times_.erase(node);
  } else if (!probe.has_timed_out || latest.silence == kUnlimitedSilence) {
    probe.silence = kUnlimitedSilence;
  } else {
    const auto start_time = silence_start_times_.try_emplace(node, probe.start_time).first->second;
    // The present time would include a pause of this node.
    probe.silence = probe.start_time + kExchangeTimeout - start_time;
  }
  latest = probe;
}

std::optional<Probe> ClusterState::get_probe(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto probe = probes_.find(node);
  return probe == probes_.end() ? std::nullopt : std::optional(probe->second);
}

void ClusterState::record_contact(const NodeStatus& status) {
  const std::scoped_lock lock(mutex_);
  if (status.is_sole_survivor) is_store_call_valid_ = false;
  const NodeId node = status.identity.node;
  if (node == status_.identity.node) return;
  if (status.is_final && status.view.cluster_id == status_.view.cluster_id)
    final_versions_[node] = std::max(final_versions_[node], status.job_version);
  contacts_[node] = {status.identity,
                     job_members_ && !contains_element(*job_members_, node),
                     status.has_complete_log,
                     status.job_version,
                     status.live_evicted_members,
                     status.is_member_hung};
  if (contacts_[node].is_outside_job &&
      contains_element(status_.view.get_identities(), status.identity)) {
    status_.live_evicted_members.insert(status.identity);
  }
}

bool ClusterState::has_hung_member(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  if (node == status_.identity.node) return status_.is_member_hung;
  const auto contact = contacts_.find(node);
  return contact != contacts_.end() && contact->second.is_member_hung;
}

std::vector<NodeId> ClusterState::find_complete_logs() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeId> nodes;
  if (status_.has_complete_log && !status_.is_member_hung) nodes.push_back(status_.identity.node);
  for (const auto& [node, contact] : contacts_) {
    if (contact.has_complete_log && !contact.is_member_hung) nodes.push_back(node);
  }
  return nodes;
}

void ClusterState::mark_log_complete(const NodeStatus& earlier_status) {
  const std::scoped_lock lock(mutex_);
  if (status_.announced_learner_id == earlier_status.announced_learner_id) {
    status_.has_complete_log = true;
  }
}

void ClusterState::clear_complete_log() {
  const std::scoped_lock lock(mutex_);
  status_.has_complete_log = false;
}

void ClusterState::merge_announced_learner(uint64_t member_id) {
  const std::scoped_lock lock(mutex_);
  if (!status_.view.has_learner(member_id) || status_.announced_learner_id == member_id) return;
  status_.announced_learner_id = member_id;
  status_.had_complete_log = std::exchange(status_.has_complete_log, false);
}

bool ClusterState::record_pending_removal(const MemberIdentity& voter) {
  const std::scoped_lock lock(mutex_);
  if (status_.view.get_voters().size() <= kPairVoterCount) return false;
  if (contains_element(status_.view.get_voters(), voter)) status_.pending_removals.insert(voter);
  return true;
}

std::set<NodeId> ClusterState::find_live_nodes(const ClusterView& view,
                                               const std::vector<NodeId>& job_members) const {
  const std::scoped_lock lock(mutex_);
  std::set<NodeId> nodes;
  for (const MemberIdentity& identity : view.get_identities()) {
    Contact contact{identity};
    if (identity.node == status_.identity.node) {
      contact = {.identity = status_.identity,
                 .is_outside_job = true,
                 .is_member_hung = status_.is_member_hung};
    } else if (contacts_.contains(identity.node)) {
      contact = contacts_.at(identity.node);
    }
    // After the failure of one link, the leader may reach a member that this node does not.
    for (const auto& [node, peer] : contacts_) {
      if (peer.job_version >= status_.job_version && peer.live_evicted_members.contains(identity) &&
          contains_element(job_members, node)) {
        contact.is_outside_job = true;
      }
    }
    if (contact.identity == identity && !contact.is_member_hung &&
        (contact.is_outside_job || contains_element(job_members, identity.node))) {
      nodes.insert(identity.node);
    }
  }
  return nodes;
}

void ClusterState::merge_view(const ClusterView& view) {
  const std::scoped_lock lock(mutex_);
  const ClusterView& current = status_.view;
  if (current.is_known() &&
      (view.cluster_id != current.cluster_id || view.raft_index <= current.raft_index)) {
    return;
  }
  if (contains_element(current.get_identities(), status_.identity) &&
      !contains_element(view.get_identities(), status_.identity)) {
    replace_nonce(status_);
  }
  status_.view = view;
  std::erase_if(status_.pending_removals, [&](const MemberIdentity& voter) {
    return !contains_element(view.get_voters(), voter);
  });
  view_changed_.notify_all();
}

void ClusterState::merge_proposal(const std::vector<MemberIdentity>& proposal) {
  const std::scoped_lock lock(mutex_);
  if (status_.is_fresh() && contains_element(proposal, status_.identity)) {
    status_.proposal = proposal;
  }
}

void ClusterState::renew_identity() {
  const std::scoped_lock lock(mutex_);
  replace_nonce(status_);
}

void ClusterState::adopt_identity(const MemberIdentity& identity) {
  const std::scoped_lock lock(mutex_);
  status_.identity = identity;
}

ClusterView ClusterState::wait_for_view(std::chrono::milliseconds timeout) const {
  std::unique_lock lock(mutex_);
  view_changed_.wait_for(lock, timeout, [&] { return status_.view.is_known(); });
  return status_.view;
}

}  // namespace tidemark::etcd
