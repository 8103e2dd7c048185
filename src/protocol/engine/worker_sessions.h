#pragma once

#include <deque>
#include <map>

#include "protocol/coherence/worker_copies.h"
#include "protocol/replication/replica_set.h"
#include "protocol/types/rank_status.h"

namespace tidemark {

// Whether the worker's next reply asks for a checkpoint, or an earlier one has.
enum class CheckpointDemand : uint8_t { none, due, announced };

// What a worker is waiting for. It outlives epochs, so that a new one can resume the waits.
struct WorkerSession {
  struct BarrierWait {
    uint64_t barrier_count = 0;
    // An earlier worker of the rank has arrived.
    bool is_restart = false;
    // The reply is Initialized instead of Granted.
    bool is_initialization = false;
  };

  uint32_t incarnation = 0;
  bool is_initialized = false;
  // The process has ended. A failed worker keeps its locks until a configuration replaces it.
  bool has_failed = false;
  bool has_exited = false;
  // From the last Committed.
  bool may_omit_diffs = false;
  // The worker has restored a checkpoint.
  bool is_restored = false;
  std::optional<std::string> replay_failure;
  // See OutputRequest::is_last.
  bool has_unannounced_outputs = false;
  CheckpointDemand checkpoint_demand = CheckpointDemand::none;
  // The locks that were granted, and that no commit entry has released.
  std::set<LockId> held_locks;
  // The subset that a previous worker acquired after its last commit, and this one has not yet.
  std::set<LockId> unclaimed_locks;

  // Requests that the current epoch has not seen.
  std::deque<WorkerRequest> queued_requests;
  // Stages wait during a barrier, because homes may move.
  std::map<BlockId, std::vector<StageRequest>> deferred_stages;
  // The request that awaits an immediate reply, unless it is a commit that is in the log.
  std::optional<WorkerRequest> open_request;
  // The commit that awaits a ReturnRequest.
  std::optional<CommitRequest> suspended_commit;
  std::optional<LockId> awaited_lock;
  bool has_acquire_timeout = false;
  // The ranks that died with `awaited_lock`, which is already in `held_locks`. The grant waits
  // until their shards have forgotten that, so that no later epoch reports it again.
  std::vector<Rank> dead_owners;
  std::optional<CancelRequest> acquire_cancellation;
  bool is_awaiting_condition = false;
  // The kind of the commit whose entry is in the log, and which awaits its reply.
  std::optional<CommitKind> open_commit;
  std::optional<BarrierWait> awaited_barrier;
  // The worker has got Granted::is_interruption in this wait, and has sent no checkpoint since.
  bool is_wait_interrupted = false;

  bool is_in_interruptible_wait() const {
    return is_awaiting_condition || (awaited_barrier && !awaited_barrier->is_initialization);
  }
};

// The workers on this node.
class WorkerSessions {
 public:
  WorkerSessions(const NodeEnvironment& node, const ReplicaSet& replicas, WorkerCopies& copies)
      : node_(node), replicas_(replicas), copies_(copies) {}

  // Kills the workers that the current configuration has replaced.
  void enter_epoch();
  // Starts a worker for each local rank that is alive and has none.
  void start_workers();

  WorkerSession& get_session(Rank rank) { return sessions_.at(rank); }
  std::map<Rank, WorkerSession>& get_sessions() { return sessions_; }
  std::vector<LockId> list_held_locks() const;
  // The awaited locks with their WorkerSession::dead_owners.
  std::vector<std::pair<LockId, Rank>> list_reported_orphans() const;
  // Whether every worker waits for its backups before each effect outside shared memory.
  bool are_outputs_announced() const;
  void request_checkpoint(Rank rank);
  void send_reply(Rank rank, WorkerReply reply);
  // Interrupts the worker's wait at a barrier.
  void send_recall(Rank rank, std::vector<PageSet> pages);
  std::vector<RankStatus> get_rank_statuses() const;

 private:
  const NodeEnvironment& node_;
  const ReplicaSet& replicas_;
  WorkerCopies& copies_;
  std::map<Rank, WorkerSession> sessions_;
};

}  // namespace tidemark
