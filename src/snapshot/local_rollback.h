#pragma once

#include "snapshot/peer_calls.h"
#include "snapshot/process_request.h"

namespace tidemark {

// At the coordinator, for one generation on the hosts' own disks: finds an intact copy of each
// image, and only then lets one node of each disk roll its journal back. It ends with its epoch.
class LocalRollback {
 public:
  LocalRollback(PeerCalls& calls, ProcessPreparer prepare_processes, ProcessRequest request,
                ProcessHandler on_finished);

 private:
  void survey_disks();
  void check_surveys();
  // No disk changes a file if one refuses.
  void plan_rollbacks();
  void roll_back_disks();
  void finish_rollback();
  // Calls one node of each disk, and passes on each reply.
  template <class Reply>
  void call_disks(const PeerRequest& request, std::function<void(const Reply&)> on_reply,
                  std::function<void()> on_last_reply);
  template <class Reply>
  void call_nodes(std::vector<NodeId> nodes, const PeerRequest& request,
                  const std::function<void(const Reply&)>& on_reply,
                  const std::function<void()>& on_last_reply);
  void run_disk_stage(ProcessStage stage, std::function<void()> continuation);
  void add_outcome(const ProcessOutcome& outcome);
  void report_outcome() const { on_finished_(outcome_); }

  PeerCalls& calls_;
  const ProcessPreparer prepare_processes_;
  ProcessRequest request_;
  const ProcessHandler on_finished_;
  std::map<NodeId, DiskSurvey> surveys_;
  ProcessOutcome outcome_;
};

}  // namespace tidemark
