#pragma once

#include "protocol/replay/messages.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// What a primary knows about the interval audits of one worker process. It outlives epochs.
struct IntervalAuditRecord {
  // The events after an earlier checkpoint are those of another process, and unknown.
  CheckpointId first_checkpoint{};
  // The last commit with CommitRequest::needs_audit.
  std::optional<IntervalId> last_interval;
  // The number of such commits that follow `checkpoint`, up to ProtocolOptions::audit_commit_count,
  // and the last one of that count.
  CheckpointId checkpoint{};
  unsigned commit_count = 0;
  IntervalId counted_interval{};
  uint64_t passed_count = 0;
  // Of the last audit that passed.
  CheckpointId audited_checkpoint{};
  IntervalId audited_interval{};
};

// Audits the commits that have CommitRequest::needs_audit, in every replication mode, for one
// epoch.
//
// A backup replays the first such commit, then the first few after one checkpoint, and then those
// after later checkpoints. A shard without a backup audits itself. Commits do not wait for these
// audits, but a worker has its first intervals audited on its own node before it commits them.
class IntervalAudits {
 public:
  // `on_failure` gets the rank and a description.
  IntervalAudits(const Endpoint<ReplayMessage>& node, ReplicatedLog& log,
                 std::function<IntervalAuditRecord&(Rank)> get_record,
                 std::function<void(Rank, const std::string&)> on_failure)
      : node_(node),
        log_(log),
        get_record_(std::move(get_record)),
        on_failure_(std::move(on_failure)) {}

  // Answers a CommitAuditRequest.
  void audit_open_interval(Rank rank, std::function<void(Audited)> on_finished);
  // Precedes a commit that needs an audit.
  void begin_commit(Rank rank);
  // Follows each commit of a rank that has failed no audit.
  void finish_commit(Rank rank);
  // Whether a replay from the rank's checkpoint passes such a commit, and no audit has passed.
  bool has_unaudited_commit(Rank rank) const;

  void handle_message(NodeId source, const IntervalAuditRequest& request);
  void handle_message(NodeId source, const IntervalAuditResult& result);

 private:
  bool is_audit_due(const IntervalAuditRecord& record) const;
  NodeId select_auditor(ShardId shard) const;
  void report_failure(Rank rank, NodeId auditor, const std::string& error) const;

  const Endpoint<ReplayMessage>& node_;
  ReplicatedLog& log_;
  const std::function<IntervalAuditRecord&(Rank)> get_record_;
  const std::function<void(Rank, const std::string&)> on_failure_;
  // The checkpoint of each local rank's unanswered request.
  std::map<Rank, CheckpointId> requests_;
  // The replays that this node runs.
  std::map<ShardId, std::shared_ptr<void>> replays_;
  std::map<Rank, std::shared_ptr<void>> open_interval_replays_;
};

}  // namespace tidemark
