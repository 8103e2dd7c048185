// A drain is a withdrawal that a user requests, of any number of nodes, which then stay out. Any
// member may request it. The state of a request follows from the record alone, so every node can
// report it, and a request that a failure has interrupted begins again after the recovery.
#pragma once

#include "membership/detection/node_view.h"

namespace tidemark::membership {

// The part of a NodeView that decides about drains.
struct DrainView {
  // It is null until the node has read the record of a running job.
  std::shared_ptr<const JobRecord> record;
  bool is_member = false;
  bool is_job_restartable = false;
  // See NodeView::is_drained().
  bool is_drained = false;
  // Whether members may still wait for the leases of nodes that have withdrawn; see lease.h.
  bool is_fencing = false;
};

enum class DrainState : uint8_t {
  // The drain is running, or waits for a recovery.
  pending,
  // The next record can begin it.
  ready,
  // It cannot begin now, but may later.
  blocked,
  refused,
  // The nodes have left, and the job lacks no copy.
  complete,
};

struct DrainAssessment {
  DrainState state = DrainState::pending;
  // The cause of `blocked` and `refused`.
  std::string reason;
};

DrainView get_drain_view(const NodeView& view);
DrainAssessment assess_drain(const JobLayout& layout, const DrainView& view,
                             const DrainRequest& request);
// The members that are not in `nodes`.
std::vector<NodeId> list_remaining_nodes(const Configuration& configuration,
                                         const std::set<NodeId>& nodes);

bool holds_replicas(const Configuration& configuration, const std::set<NodeId>& nodes);

}  // namespace tidemark::membership
