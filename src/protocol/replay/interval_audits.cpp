#include "protocol/replay/interval_audits.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

// After the first two audits, they repeat at most one in this many commits.
constexpr uint64_t kAuditedCommitDivisor = 32;

ReplayPlan plan_audit(ShardId shard, CheckpointId checkpoint, uint64_t commit_count) {
  return {shard, checkpoint, commit_count, {}, CheckpointAccess::mapped};
}

}  // namespace

void IntervalAudits::audit_open_interval(Rank rank, std::function<void(Audited)> on_finished) {
  const ShardId shard = to_shard(rank);
  // A pending checkpoint is complete on this node.
  const std::optional<Checkpoint>& checkpoint =
      log_.get_replicas().get_replica(shard).get_restart_state().get_newest();
  if (!checkpoint || checkpoint->id < get_record_(rank).first_checkpoint) return on_finished({});
  const uint64_t commit_count =
      to_index(log_.get_replicas().get_record(rank).interval) - to_index(checkpoint->interval) + 1;
  open_interval_replays_[rank] = node_.replay_host->start_detached_replay(
      plan_audit(shard, checkpoint->id, commit_count), {},
      [this, rank, on_finished = std::move(on_finished)](const ReplayOutcome& outcome) {
        if (outcome.error.empty()) {
          // The backup's audit of several commits follows.
          get_record_(rank).passed_count = std::max<uint64_t>(get_record_(rank).passed_count, 1);
          ++node_.statistics.passed_audit_count;
        } else {
          begin_commit(rank);
          report_failure(rank, node_.self, outcome.error);
        }
        on_finished({.has_run = true, .has_passed = outcome.error.empty()});
        open_interval_replays_.erase(Rank{rank});
      });
}

void IntervalAudits::report_failure(Rank rank, NodeId auditor, const std::string& error) const {
  on_failure_(rank, fmt::format("its audit on node {} failed: {}", to_index(auditor), error));
}

void IntervalAudits::begin_commit(Rank rank) {
  get_record_(rank).last_interval =
      IntervalId{to_index(log_.get_replicas().get_record(rank).interval) + 1};
}

bool IntervalAudits::has_unaudited_commit(Rank rank) const {
  const IntervalAuditRecord& record = get_record_(rank);
  const std::optional<Checkpoint>& checkpoint =
      log_.get_replicas().get_replica(to_shard(rank)).get_restart_state().selected;
  return record.passed_count == 0 && record.last_interval &&
         (!checkpoint || *record.last_interval > checkpoint->interval);
}

bool IntervalAudits::is_audit_due(const IntervalAuditRecord& record) const {
  const unsigned full_count = node_.options.audit_commit_count;
  if (record.passed_count == 0) return record.commit_count != 0;
  if (record.commit_count < full_count) return false;
  return record.passed_count == 1 ||
         (record.checkpoint != record.audited_checkpoint &&
          to_index(*record.last_interval) - to_index(record.audited_interval) >=
              full_count * kAuditedCommitDivisor);
}

NodeId IntervalAudits::select_auditor(ShardId shard) const {
  for (const Replica& replica : node_.configuration->get_placement(shard).replicas) {
    if (replica.node != node_.self && replica.is_in_sync) return replica.node;
  }
  return node_.self;
}

void IntervalAudits::finish_commit(Rank rank) {
  IntervalAuditRecord& record = get_record_(rank);
  if (!record.last_interval) return;
  const ShardId shard = to_shard(rank);
  const RestartState& state = log_.get_replicas().get_replica(shard).get_restart_state();
  // The worker vouches only for a replay from its latest checkpoint.
  if (state.pending || !state.selected || state.selected->id < record.first_checkpoint) return;
  if (std::exchange(record.checkpoint, state.selected->id) != state.selected->id) {
    record.commit_count = 0;
    record.counted_interval = state.selected->interval;
  }
  if (*record.last_interval > record.counted_interval &&
      record.commit_count < node_.options.audit_commit_count) {
    ++record.commit_count;
    record.counted_interval = *record.last_interval;
  }
  if (!is_audit_due(record) || !requests_.emplace(rank, record.checkpoint).second) return;
  const ReplayPlan plan = state.plan_replay(shard, record.counted_interval);
  log_.await_replication({shard}, [this, plan] {
    node_.send_message(select_auditor(plan.shard),
                       IntervalAuditRequest{plan.shard, plan.checkpoint, plan.commit_count});
  });
}

void IntervalAudits::handle_message(NodeId source, const IntervalAuditRequest& request) {
  const ShardId shard = request.shard;
  const std::optional<Checkpoint>& selected =
      log_.get_replicas().get_replica(shard).get_restart_state().selected;
  if (!selected || selected->id != request.checkpoint) {
    return node_.send_message(source, IntervalAuditResult{shard, /*has_run=*/false});
  }
  replays_[shard] = node_.replay_host->start_detached_replay(
      plan_audit(shard, request.checkpoint, request.commit_count), {},
      [this, source, shard](const ReplayOutcome& outcome) {
        node_.send_message(source, IntervalAuditResult{shard, /*has_run=*/true, outcome.error});
        replays_.erase(ShardId{shard});
      });
}

void IntervalAudits::handle_message(NodeId source, const IntervalAuditResult& result) {
  const Rank rank = to_rank(result.shard);
  const auto request = requests_.extract(rank);
  if (!request || !result.has_run) return;
  if (!result.error.empty()) return report_failure(rank, source, result.error);
  IntervalAuditRecord& record = get_record_(rank);
  ++record.passed_count;
  record.audited_checkpoint = request.mapped();
  record.audited_interval = log_.get_replicas().get_record(rank).interval;
  ++node_.statistics.passed_audit_count;
}

}  // namespace tidemark
