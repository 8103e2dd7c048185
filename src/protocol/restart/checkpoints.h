#pragma once

#include <list>

#include "protocol/replication/replicated_log.h"
#include "protocol/restart/messages.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Makes the local ranks' checkpoints and inputs redundant, for one epoch.
//
// Inputs are entries of the shard's log, so the backups have them with the next commit. A
// checkpoint would block that log for seconds. Its parts therefore travel beside it, a few at a
// time, between the CheckpointEntry that starts its input log and the SelectCheckpointEntry.
class Checkpoints {
 public:
  // `on_change` runs after the event in which a rank's checkpoint was selected or discarded.
  Checkpoints(const Endpoint<RestartMessage>& node, ReplicatedLog& log,
              std::function<void(Rank)> on_change)
      : node_(node), log_(log), replicas_(log.get_replicas()), on_change_(std::move(on_change)) {}

  // After recovery: repeats the transfers and the error reports that earlier epochs left open.
  void resume_transfers();

  void add_inputs(Rank rank, InputLogRequest request);
  void add_checkpoint(Rank rank, const CheckpointRequest& request);
  // Discards the rank's checkpoints and its input log. Calls `on_removed` once the backups know.
  void remove_protection(
      Rank rank, const std::string& reason, Continuation on_removed = [] {});
  bool is_removing_protection(Rank rank) const { return removals_.contains(rank); }
  // The rank's ExitEntry has discarded its checkpoints, so no part in flight is acknowledged.
  void handle_exit(Rank rank);
  // Passes ReplayHost::get_storage_error() of a local replica to its primary.
  void report_storage_error(ShardId shard);

  // Until the epoch ends, only a failed replay removes the rank's protection. Its UnprotectRequest
  // must wait.
  void pin_protection(Rank rank) { pinned_ranks_.insert(rank); }
  bool is_protection_pinned(Rank rank) const { return pinned_ranks_.contains(rank); }

  // Whether the pending checkpoint is going to all replicas. A newer one would only delay it.
  bool is_transferring(Rank rank) const;
  // Whether a replica lacks the rank's checkpoint, or the input log has reached its bound.
  bool needs_checkpoint(Rank rank) const;
  // Whether commits and outputs wait for the pending checkpoint: for the first one, so that no
  // effect is unprotected, and for a later one if the input log has outgrown its bound (I6).
  bool must_await_selection(Rank rank) const;

  void handle_message(NodeId source, CheckpointPart& part);
  void handle_message(NodeId source, const CheckpointPartAck& ack);
  void handle_message(NodeId source, const StorageFailed& failure);

 private:
  struct Transfer {
    ShardId shard{};
    CheckpointId checkpoint{};
    uint64_t next_offset = 0;
    // For each part in flight, by its offset: the backups that have not stored it.
    std::map<uint64_t, size_t> missing_ack_counts;
  };

  const RestartState& get_state(ShardId shard) const {
    return replicas_.get_replica(shard).get_restart_state();
  }
  bool is_pending(ShardId shard, CheckpointId checkpoint) const;
  void start_transfer(ShardId shard);
  // Fills the window, and selects the checkpoints that are complete.
  void advance_transfers();
  void send_next_part(Transfer& transfer);
  void append_change(ShardId shard, LogEntry entry);

  const Endpoint<RestartMessage>& node_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  const std::function<void(Rank)> on_change_;
  std::set<Rank> pinned_ranks_;
  // The ranks whose UnprotectEntry waits for a commit.
  std::multiset<Rank> removals_;
  // The oldest transfer takes the whole window.
  std::list<Transfer> transfers_;
  // The host's callbacks have weak references to this, because they may outlive the epoch.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tidemark
