#pragma once

#include "protocol/restart/checkpoint_transfers.h"

namespace tidemark {

// Makes the local ranks' checkpoints and inputs redundant, for one epoch.
//
// Inputs are entries of the shard's log, so the backups have them with the next commit. A
// checkpoint would block that log for seconds. It therefore travels beside it (see
// CheckpointTransfers), after the CheckpointEntry that starts its input log.
class Checkpoints {
 public:
  // `on_change` runs after the event in which a rank's checkpoint was discarded, or its hold began,
  // first delayed a request, or ended.
  Checkpoints(const Endpoint<RestartMessage>& node, ReplicatedLog& log,
              CheckpointTransfers& transfers, std::function<void(Rank)> on_change)
      : node_(node),
        log_(log),
        replicas_(log.get_replicas()),
        transfers_(transfers),
        on_change_(std::move(on_change)) {}

  // After recovery: repeats the transfers and the error reports that earlier epochs left open.
  void resume_transfers();

  void add_inputs(Rank rank, InputEntry entry);
  // Whether the local disk or the backups are too far behind the rank's inputs (I6).
  bool has_input_backlog(Rank rank) const;
  void add_checkpoint(Rank rank, const CheckpointRequest& request);
  // Selects the pending commit checkpoint, if any, which every replica has stored. Calls
  // `on_selected` once the backups know.
  void select_interval_checkpoint(Rank rank, Continuation on_selected);
  // Discards the rank's checkpoints and its input log. Calls `on_removed` once the backups know.
  void remove_protection(
      Rank rank, const std::string& reason, Continuation on_removed = [] {});
  bool is_removing_protection(Rank rank) const { return removals_.contains(rank); }
  // The rank's ExitEntry has discarded its checkpoints, so no part in flight is acknowledged.
  void handle_exit(Rank rank);
  // A CommitEntry may have selected a commit checkpoint, and discarded an older one.
  void handle_commit() { transfers_.advance_transfers(); }
  // Passes ReplayHost::get_storage_error() of a local replica to its primary.
  void report_storage_error(ShardId shard);

  // Until the epoch ends, only a failed replay removes the rank's protection. Its UnprotectRequest
  // must wait.
  void pin_protection(Rank rank) { pinned_ranks_.insert(rank); }
  void unpin_protection(Rank rank) { pinned_ranks_.erase(rank); }
  bool is_protection_pinned(Rank rank) const { return pinned_ranks_.contains(rank); }

  // Holds the rank at its next checkpoint: every request that a replay would have to repeat then
  // waits, until release_hold() or the end of the epoch. Returns that checkpoint once it exists.
  std::optional<CheckpointId> request_hold(Rank rank) { return holds_[rank]; }
  void release_hold(Rank rank);
  bool has_hold(Rank rank) const { return holds_.contains(rank) && holds_.at(rank); }
  bool is_hold_requested(Rank rank) const { return holds_.contains(rank) && !holds_.at(rank); }
  // A request of the rank waits for the end of its hold.
  void record_delayed_request(Rank rank);
  bool is_delayed_by_hold(Rank rank) const { return delayed_ranks_.contains(rank); }
  // A hold at a commit checkpoint begins after its commit.
  bool is_held(Rank rank) const {
    return has_hold(rank) && !get_state(to_shard(rank)).has_pending_commit_checkpoint();
  }

  // Whether the pending checkpoint is on its way to the backups. A newer one would only delay it.
  bool is_transferring(Rank rank) const { return get_state(to_shard(rank)).pending.has_value(); }
  // Whether the rank has had no checkpoint yet, or its input log has reached its bound.
  bool needs_checkpoint(Rank rank) const;
  // Whether commits and outputs wait for the pending checkpoint: for the first one, so that no
  // effect is unprotected, and for a later one if the input log has outgrown its bound (I6).
  // For a commit checkpoint they wait until every replica has stored it.
  bool must_await_selection(Rank rank) const;
  // A commit checkpoint replaces the pending one, unless a joining replica is to get only that.
  bool must_delay_checkpoint(Rank rank, const CheckpointRequest& request) const {
    return request.is_part_of_commit && is_transferring(rank) &&
           node_.configuration->has_joining_replicas();
  }

  void handle_message(NodeId source, const StorageFailed& failure);

 private:
  // Continues, at once if possible, while the store has all committed pages of the rank.
  void await_stored_pages(Rank rank, Continuation continuation);
  const RestartState& get_state(ShardId shard) const {
    return replicas_.get_replica(shard).get_restart_state();
  }
  void append_unprotect_entry(ShardId shard, const std::string& reason);

  const Endpoint<RestartMessage>& node_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  CheckpointTransfers& transfers_;
  const std::function<void(Rank)> on_change_;
  std::map<Rank, uint64_t> unacknowledged_input_sizes_;
  std::set<Rank> pinned_ranks_;
  // A replica of these has a storage error, which lasts until it retains no checkpoint.
  std::set<ShardId> failed_shards_;
  std::map<Rank, std::optional<CheckpointId>> holds_;
  std::set<Rank> delayed_ranks_;
  // The ranks whose UnprotectEntry waits for a commit.
  std::multiset<Rank> removals_;
};

}  // namespace tidemark
