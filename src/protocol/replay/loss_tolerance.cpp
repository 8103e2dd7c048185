#include "protocol/replay/loss_tolerance.h"

namespace tidemark {

void LossToleranceSurvey::report_subtree() {
  if (node_.options.replication != ReplicationMode::automatic ||
      child_reports_.size() < node_.tree.get_children().size()) {
    return;
  }
  bool tolerates_loss = false;
  for (const auto& [child, report] : child_reports_) tolerates_loss |= report;
  for (const Rank rank : replicas_.get_local_ranks()) {
    const CommitRecord& record = replicas_.get_record(rank);
    if (record.mode == RankMode::uninitialized) return;
    tolerates_loss |= record.tolerates_loss;
  }
  // A rank that starts again before its first commit may pass other flags.
  if (std::exchange(sent_report_, tolerates_loss) == tolerates_loss) return;
  if (const auto parent = node_.tree.get_parent())
    return node_.send_message(*parent, LossToleranceReport{tolerates_loss});
  handle_message(node_.self, LossToleranceResult{tolerates_loss});
}

void LossToleranceSurvey::handle_message(NodeId source, const LossToleranceReport& report) {
  child_reports_[source] = report.tolerates_loss;
  report_subtree();
}

void LossToleranceSurvey::handle_message(NodeId /*source*/, const LossToleranceResult& result) {
  result_ = result.tolerates_loss;
  node_.send_to_children(result);
}

}  // namespace tidemark
