// What a node knows about the managed etcd cluster, and tells other nodes.
#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "etcd/managed/cluster_layout.h"

namespace tidemark::etcd {

struct ClusterMember {
  MemberIdentity identity;
  // etcd's member ID.
  uint64_t id = 0;
  bool is_learner = false;
  auto operator<=>(const ClusterMember&) const = default;
};

// The member list of a cluster that has elected a leader.
struct ClusterView {
  // Empty if no cluster is known.
  std::string cluster_id;
  // The Raft index at which a leader read the list. It orders the views of a cluster.
  uint64_t raft_index = 0;
  std::vector<ClusterMember> members;

  bool is_known() const { return !cluster_id.empty(); }
  std::vector<MemberIdentity> get_identities() const;
  std::vector<NodeId> get_nodes() const;
  std::vector<MemberIdentity> get_voters() const;
  bool has_learner(uint64_t member_id) const;
};

// The last job whose recorded result an earlier process of a node has learned.
struct EndedJob {
  // Empty if there is none.
  std::string cluster_id;
  uint64_t version = 0;
  int exit_status = 0;
};

struct NodeStatus {
  // Of the node's running etcd process, or of its next one.
  MemberIdentity identity;
  // The initial members that this node has agreed to, at most once in its life, or none.
  std::vector<MemberIdentity> proposal;
  ClusterView view;
  // The store's version of the latest configuration of the job that the node has seen, or 0.
  uint64_t job_version = 0;
  // The node runs a member of a voter pair that holds every committed entry.
  bool has_complete_log = false;
  // The member ID of the latest learner whose promotion a leader has announced, or 0.
  uint64_t announced_learner_id = 0;
  // The value of `has_complete_log` before that announcement.
  bool had_complete_log = false;
  // The voters of `view` whose removal this node has requested. A request may take effect late.
  std::set<MemberIdentity> pending_removals;
  // The members whose nodes are outside the configuration of `job_version`, and have answered
  // since.
  std::set<MemberIdentity> live_evicted_members;
  // The node is about to exit, and the cluster with it. A node without a view may belong to the
  // next run of the same command, and must not adopt this one.
  bool is_exiting = false;
  // The node's etcd process does not answer. See MemberWatchdog.
  bool is_member_hung = false;
  EndedJob previous_job;
  // The node has an etcd process. This field and the next four are for QuorumRestorer.
  bool has_member = false;
  // The highest version that a store call has returned to the node.
  uint64_t returned_version = 0;
  // The node runs the only member. A store call fails if this arrives while it is in progress.
  bool is_sole_survivor = false;
  // The node that has this identity may exchange it for that of its lost voter.
  MemberIdentity restoring_identity;
  // The node's process will adopt no configuration after that of `job_version`.
  bool is_final = false;

  // Returns whether the node's process belongs to `job`, and not to a later one in its cluster.
  bool belongs_to_job(const EndedJob& job) const {
    return view.cluster_id == job.cluster_id && job_version < job.version;
  }
  // The node has seen no sign of a cluster.
  bool is_fresh() const { return proposal.empty() && !view.is_known() && job_version == 0; }
};

inline constexpr std::chrono::milliseconds kExchangeTimeout{1000};

// The outcome of an exchange that this node started.
struct Probe {
  std::chrono::steady_clock::time_point start_time;
  // Nothing if the node did not answer.
  std::optional<MemberIdentity> identity;
  bool is_member_hung = false;
  // Whether the exchange failed by its timeout, and not by an error such as a refused connection.
  bool has_timed_out = false;
  // Set by ClusterState: the time for which all probes have failed. It is unlimited if one of them
  // did not time out.
  std::chrono::steady_clock::duration silence{};
};

// The status of this node. Thread-safe.
class ClusterState {
 public:
  explicit ClusterState(NodeId self, EndedJob previous_job = {});

  NodeStatus get_status() const;
  // The members of the job's latest configuration, or nothing before the first.
  std::optional<std::vector<NodeId>> get_job_members() const;
  // Has no effect unless `version` is higher than that of the previous call. `members` is sorted.
  void set_job_members(uint64_t version, std::vector<NodeId> members);
  void set_drained_nodes(std::set<NodeId> nodes);
  bool is_drained(NodeId node) const;

  // Called for each status that another node sends. Records whether this node has missed the end
  // of its job. Returns false if the sender has missed the end of this node's previous job.
  bool check_same_run(const NodeStatus& status);
  // See MembershipStore.
  std::optional<int> find_missed_exit_status() const;

  void announce_exit();
  // Sets `is_final`. No call of set_job_members() may follow.
  void finalize_status();
  void set_member_hung(bool is_hung);
  void set_has_member(bool has_member);
  void set_sole_survivor(bool is_sole_survivor);
  void set_restoring_identity(const MemberIdentity& identity);

  // These two enclose each store call. The second returns whether its result may be used.
  void begin_store_call();
  bool finish_store_call(uint64_t returned_version);
  // Returns whether `versions` has, for each member of the job, the version of a configuration that
  // this node has seen and since which the member has stayed in the job.
  bool are_members_in_known_versions(const std::map<NodeId, uint64_t>& versions) const;
  // Returns for each node the highest `job_version` of its statuses with `is_final`.
  std::map<NodeId, uint64_t> get_final_versions() const;

  // Keeps the probe of `node` that started last.
  void record_probe(NodeId node, Probe probe);
  std::optional<Probe> get_probe(NodeId node) const;

  // Called for each status that another node sends.
  void record_contact(const NodeStatus& status);
  // The nodes whose member in `view` is presumed to run and not hung: those in `job_members` that
  // have reported no other identity, and the others if they have reported it since they left the
  // job, to this node or to one of `job_members`. A report from an earlier configuration does not
  // count, because its subject may have rejoined the job and failed since.
  std::set<NodeId> find_live_nodes(const ClusterView& view,
                                   const std::vector<NodeId>& job_members) const;

  // Whether the latest status of `node`, which may be this one, has `is_member_hung`.
  bool has_hung_member(NodeId node) const;
  // The nodes, including this one, whose latest status has `has_complete_log` and no hung member.
  std::vector<NodeId> find_complete_logs() const;
  // Has no effect if a promotion has been announced since `earlier_status`.
  void mark_log_complete(const NodeStatus& earlier_status);
  void clear_complete_log();
  // If `member_id` is the learner of the view, records it and clears `has_complete_log`, because
  // the promotion allows a quorum without this node.
  void merge_announced_learner(uint64_t member_id);
  // Adds `voter` to `pending_removals`. Returns false, without effect, if the view is a voter pair.
  bool record_pending_removal(const MemberIdentity& voter);

  // Adopts `view` if it is the first, or a newer one of the same cluster. If it removes this node's
  // member, the identity is renewed in the same step, so that no leader adds the old one again.
  void merge_view(const ClusterView& view);
  // Adopts `proposal` if this node is fresh and its identity is in the list.
  void merge_proposal(const std::vector<MemberIdentity>& proposal);
  // Called when the etcd process has ended.
  void renew_identity();
  // Called before this node restarts its lost member of a voter pair.
  void adopt_identity(const MemberIdentity& identity);

  // Returns a known view, or an unknown one after `timeout`.
  ClusterView wait_for_view(std::chrono::milliseconds timeout) const;

 private:
  struct Contact {
    MemberIdentity identity;
    // The contact is more recent than `job_members_`, which does not contain the node.
    bool is_outside_job = false;
    bool has_complete_log = false;
    uint64_t job_version = 0;
    std::set<MemberIdentity> live_evicted_members;
    bool is_member_hung = false;
  };

  mutable std::mutex mutex_;
  mutable std::condition_variable view_changed_;
  NodeStatus status_;
  std::optional<int> missed_exit_status_;
  std::optional<std::vector<NodeId>> job_members_;
  std::set<NodeId> drained_nodes_;
  // For each of `job_members_`, the first of the consecutive versions that are known to list it.
  std::map<NodeId, uint64_t> join_versions_;
  std::map<NodeId, uint64_t> final_versions_;
  bool is_store_call_valid_ = false;
  std::map<NodeId, Contact> contacts_;
  std::map<NodeId, Probe> probes_;
  // The start of the first of each node's current series of failed probes.
  std::map<NodeId, std::chrono::steady_clock::time_point> silence_start_times_;
};

template <class Element>
bool contains_element(const std::vector<Element>& elements, const Element& element) {
  return std::find(elements.begin(), elements.end(), element) != elements.end();
}

}  // namespace tidemark::etcd
