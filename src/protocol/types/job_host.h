#pragma once

#include <string>

#include "protocol/types/move_requirements.h"
#include "protocol/types/replay_host.h"
#include "protocol/types/unverified_result.h"

namespace tidemark {

// The actions of a node's protocol on its workers and its job. Implementations queue work and never
// call back synchronously.
class JobHost {
 public:
  virtual ~JobHost() = default;

  // Starts the rank's program. Its end is reported with handle_worker_exit() or, after SIGKILL,
  // with handle_worker_failure() and a configuration with a higher incarnation for the rank.
  virtual void start_worker(Rank rank, const WorkerStart& start) = 0;
  // Kills the rank's worker, if it still runs. No further event of that worker is delivered.
  virtual void kill_worker(Rank rank) = 0;
  virtual void send_reply(Rank rank, WorkerReply reply) = 0;
  // A hint that an urgent message to `destination`, another member, will follow.
  virtual void prepare_connection(NodeId /*destination*/) {}

  // Asks for a configuration in which the rank's incarnation exceeds `incarnation`.
  virtual void report_worker_failure(Rank /*rank*/, uint32_t /*incarnation*/) {}
  // Precedes such a report for a live worker that has not returned its exclusive pages in time.
  virtual void report_recall_timeout(Rank /*rank*/) {}
  // The rank has no checkpoint until it takes another one. The same `reason` may be repeated.
  virtual void report_unprotected_rank(Rank /*rank*/, const std::string& /*reason*/) {}
  // With ReplicationMode::replay: the rank sends all its diffs, for `reason`.
  virtual void report_diff_fallback(Rank /*rank*/, const std::string& /*reason*/) {}
  // The rank takes commit checkpoints instead of relying on audits, for `reason`.
  virtual void report_failed_audit(Rank /*rank*/, const std::string& /*reason*/) {}
  // A failed rank that takes checkpoints is lost or starts again in main, as `description` says.
  virtual void report_missed_replay(Rank /*rank*/, const std::string& /*description*/) {}
  // The record of a local rank has received its mark.
  virtual void report_unverified_result(const UnverifiedResult& /*result*/) {}

  // For a local rank that is to move.
  virtual MoveRequirements get_move_requirements(Rank /*rank*/) { return {}; }
  // Returns why this node cannot take the ranks that the epoch moves to it, or an empty string.
  virtual std::string check_move_requirements(const MoveRequirements& /*requirements*/) {
    return {};
  }
  virtual void report_cancelled_move(const std::string& /*description*/) {}
  // At the root, that description precedes the report_copies_complete() that it causes.
  virtual void report_move_obstacle(const std::string& /*description*/) {}

  // All joining replicas of `epoch` are complete, and may be in-sync in its successor.
  // `can_move_ranks` says that the ranks may be restarted on other replicas.
  virtual void report_copies_complete(Epoch epoch, bool can_move_ranks) = 0;
  // The protocol reports races only with options.is_checking_races.
  virtual void report_race(const std::string& /*description*/) {}
  // Asks for a configuration with JobState::ended. `reason` is empty for a successful job.
  virtual void end_job(int exit_status, const std::string& reason) = 0;
};

}  // namespace tidemark
