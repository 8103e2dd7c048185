#pragma once

#include "membership/detection/node_view.h"

namespace tidemark::membership {

// Tells a stop signal to all nodes, as from a scheduler, from the shutdown of some machines. No
// promise depends on the answer: it only selects whether the workers' handlers of SIGTERM run.
class StopNotices {
 public:
  explicit StopNotices(const NodeView& view) : view_(view) {}

  void report_stop_signal();
  // Repeats the notices that have no answer.
  void handle_tick() const;
  // `source` is a member.
  void handle_notice(Member source, const StopNotice& notice);

  // Whether this node and each member of its sample have received a stop signal.
  bool is_job_stopping() const {
    return is_stopping_ && view_.is_member && list_running_nodes().empty();
  }

 private:
  std::vector<NodeId> list_running_nodes() const;

  const NodeView& view_;
  bool is_stopping_ = false;
  std::map<NodeId, uint64_t> stopping_incarnations_;
};

}  // namespace tidemark::membership
