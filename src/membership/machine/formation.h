#pragma once

#include "membership/detection/store_client.h"

namespace tidemark::membership {

// Whether `reason` is that of a run which refuses to begin a job again whose nodes have restarted.
bool is_lost_job_reason(const std::string& reason);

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
  // The store holds an unfinished job whose data no longer exists. The next record replaces it.
  void handle_lost_record(const JobRecord& record);
  uint64_t get_lost_version() const { return lost_version_; }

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
  // Whether the present nodes come from an unfinished job. A job that has finished without some
  // nodes leaves more finished nodes than restarted ones. A node with neither marker may have lost
  // its disk, and proves nothing.
  bool has_restarted() const {
    return !restarted_nodes_.empty() && restarted_nodes_.size() >= finished_nodes_.size();
  }
  bool has_majority() const { return 2 * present_.size() > view_.get_node_count(); }
  // Whether this node is the coordinator and has waited `grace_period` beyond start_timeout.
  bool has_timed_out(Duration grace_period) const;

  const NodeView& view_;
  const StoreClient& store_;
  std::map<NodeId, uint64_t> present_;
  std::set<NodeId> restarted_nodes_;
  std::set<NodeId> finished_nodes_;
  std::optional<NodeId> node_with_other_store_;
  std::shared_ptr<const JobRecord> ended_record_;
  // The version of the record that handle_lost_record() has received, or 0.
  uint64_t lost_version_ = 0;
  std::string loss_description_ =
      "the job's memory and its membership store were lost when all of its nodes stopped";
  // When the first known node started. It can be negative.
  Duration first_start_time_{};
  NodeId parent_;
  // The lowest node that has replied recently.
  NodeId upstream_;
  Duration reply_time_ = kDistantPast;
  Duration announcement_time_ = kDistantPast;
  bool has_unannounced_nodes_ = false;
  // When `present_` last grew.
  Duration arrival_time_{};
  // Lower nodes tried since the last reply, and when the first pass over them ended.
  uint64_t scanned_count_ = 0;
  Duration scan_end_time_{};
  uint32_t delegation_count_ = 0;
};

}  // namespace tidemark::membership
