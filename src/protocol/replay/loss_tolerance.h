#pragma once

#include <map>
#include <optional>

#include "protocol/replay/messages.h"
#include "protocol/replication/replica_set.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Tells every node whether the job *tolerates a loss*: whether some rank has TDM_RESTARTABLE or
// TDM_RETURN_ERRORS without TDM_ALLOW_REPLAY. Any other job may end when a replay fails, so it
// needs the pages of a failed rank only if that rank's replay succeeds. For one epoch, and only
// with ReplicationMode::automatic.
class LossToleranceSurvey {
 public:
  // `result` outlives epochs. It is empty until every rank has initialized.
  LossToleranceSurvey(const Endpoint<ReplayMessage>& node, const ReplicaSet& replicas,
                      std::optional<bool>& result)
      : node_(node), replicas_(replicas), result_(result) {}

  // Call it when the node starts to run, and after each InitializeEntry.
  void report_subtree();

  const std::optional<bool>& get_result() const { return result_; }

  void handle_message(NodeId source, const LossToleranceReport& report);
  void handle_message(NodeId source, const LossToleranceResult& result);

 private:
  const Endpoint<ReplayMessage>& node_;
  const ReplicaSet& replicas_;
  std::optional<bool>& result_;
  std::map<NodeId, bool> child_reports_;
  std::optional<bool> sent_report_;
};

}  // namespace tidemark
