#pragma once

#include "membership/store_client.h"

namespace tidemark::membership {

// The result of a job whose nodes have all restarted with an empty store.
inline constexpr std::string_view kLostJobReason =
    "the job's memory and its membership store were lost when all of its nodes stopped. Run the "
    "command again to start from the beginning, or add --resume to continue from a snapshot";

// Gathers the incarnations for epoch 1. Each node announces those that it knows to its parent in a
// fixed tree or, if that is absent, to any node with a lower index. They therefore all reach the
// lowest node that has started, which is the coordinator.
class Formation {
 public:
  Formation(const NodeView& view, const StoreClient& store);

  void handle_tick();
  void handle_announcement(NodeId source, const Announcement& announcement);
  void handle_reply(NodeId source);
  // The store holds an ended job that this incarnation is not known to have been part of.
  void handle_ended_record(std::shared_ptr<const JobRecord> record);

  // Whether this node reads the store. Most nodes of a large job rely on their parent instead.
  bool needs_store() const;
  // Epoch 1, if this node should install it now. After a restart of all nodes, it ends the job.
  std::optional<JobRecord> plan_record() const;
  // Returns this node's result once it is certain that no job will form.
  std::optional<JobResult> get_start_result() const;
  // Whether get_start_result() is that of the ended job, for which these nodes came too late.
  bool is_late() const;

 private:
  void send_announcement(NodeId destination) const;
  void delegate_proposal();
  bool has_upstream() const;
  bool is_parent_overdue() const;
  // Whether all nodes are present, or all but some spares that the job can do without.
  bool is_complete() const;
  // Whether the launch of each missing node has failed.
  bool are_missing_nodes_lost() const;
  std::vector<Member> get_present_members() const;
  std::vector<NodeId> get_missing_nodes() const;
  // Whether the present nodes come from an unfinished job. A smaller share of restarted nodes is
  // what a job leaves that has finished without them.
  bool has_restarted() const { return 2 * restarted_nodes_.size() >= present_.size(); }
  bool has_majority() const { return 2 * present_.size() > view_.get_node_count(); }
  // Whether this node is the coordinator and has waited `grace_period` beyond start_timeout.
  bool has_timed_out(Duration grace_period) const;

  const NodeView& view_;
  const StoreClient& store_;
  std::map<NodeId, uint64_t> present_;
  std::set<NodeId> restarted_nodes_;
  std::shared_ptr<const JobRecord> ended_record_;
  // When the first known node started. It can be negative.
  Duration first_start_time_{};
  NodeId parent_;
  // The lowest node that has replied recently.
  NodeId upstream_;
  Duration reply_time_ = kDistantPast;
  Duration announcement_time_ = kDistantPast;
  bool has_news_ = false;
  // When `present_` last grew.
  Duration arrival_time_{};
  // Lower nodes tried since the last reply, and when the first pass over them ended.
  uint64_t scanned_count_ = 0;
  Duration scan_end_time_{};
  uint32_t delegation_count_ = 0;
};

}  // namespace tidemark::membership
