#pragma once

#include "protocol/engine/node_state.h"
#include "protocol/engine/request_handler.h"
#include "protocol/recovery/recovery.h"
#include "protocol/restart/rank_moves.h"

namespace tidemark {

// The soft state of a node: the components that a new epoch discards and rebuilds.
class EpochState {
 public:
  // Starts the recovery for node.configuration. `node` must outlive this object.
  explicit EpochState(NodeState& node);

  // Takes a message of this epoch, and delays it until this node has applied the barriers and the
  // regions that its sender had applied.
  void receive_message(NodeId source, Envelope envelope);
  void process_requests(Rank rank);
  void flush_messages();
  // Frees what the epoch holds in the store.
  void end_epoch();

  bool is_running() const { return is_running_; }
  ReplicatedLog& get_log() { return replicator_; }
  RequestHandler& get_requests() { return requests_; }
  Checkpoints& get_checkpoints() { return checkpoints_; }
  UnverifiedResults& get_results() { return results_; }
  size_t get_cached_page_count() const { return coherence_.get_cached_page_count(); }
  void add_statistics(ProtocolStatistics& statistics) const;
  void collect_diff_sets(std::vector<DiffSet*>& sets) { sequencer_.collect_diff_sets(sets); }

 private:
  template <class LayerMessage>
  Endpoint<LayerMessage> create_endpoint();
  bool can_dispatch(const Envelope& envelope) const;
  bool has_state_of_sender(const Envelope& envelope) const;
  void dispatch_message(NodeId source, Message& message);
  void handle_checkpoint_change(Rank rank);

  NodeState& node_;
  const NodeTree tree_;

  const Endpoint<ReplicationMessage> replication_endpoint_;
  Replicator replicator_{replication_endpoint_, node_.replicas};
  ShardCopier copier_{
      replication_endpoint_, node_.replicas, replicator_,
      [this](bool can_move_ranks) { moves_.handle_copies_complete(can_move_ranks); }};
  TransferQueue transfers_{replication_endpoint_};
  PendingSuffixes suffixes_{node_.environment, replicator_, node_.replicas.get_suffix_store(),
                            [this] { return node_.sessions.are_outputs_announced(); }};

  const Endpoint<RestartMessage> restart_endpoint_;
  CheckpointTransfers checkpoint_transfers_{restart_endpoint_, replicator_, copier_, transfers_,
                                            [this](Rank rank) { handle_checkpoint_change(rank); }};
  Checkpoints checkpoints_{restart_endpoint_, replicator_, checkpoint_transfers_,
                           [this](Rank rank) { handle_checkpoint_change(rank); }};
  RankMoves moves_{restart_endpoint_, replicator_, checkpoints_,
                   [this](Rank rank) { requests_.request_checkpoint(rank); }};

  const Endpoint<CommitMessage> commit_endpoint_;
  RaceDetector races_{node_.environment};
  Sequencer sequencer_{commit_endpoint_, replicator_, races_};

  const Endpoint<CoherenceMessage> coherence_endpoint_;
  MigrationPolicy policy_{node_.environment, node_.copies};
  Coherence coherence_{coherence_endpoint_, replicator_, sequencer_, node_.copies, policy_};
  Committer committer_{commit_endpoint_, replicator_, coherence_, races_, node_.prepared_diffs};

  const Endpoint<PlacementMessage> placement_endpoint_;
  FirstTouchSurvey first_touches_{placement_endpoint_, node_.home_map, replicator_, policy_};
  RegionDirectory regions_{placement_endpoint_, node_.home_map, replicator_, first_touches_};
  Migration migration_{placement_endpoint_, node_.home_map, node_.replicas,
                       replicator_,         transfers_,     sequencer_,
                       coherence_,          policy_,        first_touches_};

  const Endpoint<ReplayMessage> replay_endpoint_;
  LossToleranceSurvey loss_tolerance_{replay_endpoint_, node_.replicas, node_.tolerates_loss};
  ReplayReplication replay_{replay_endpoint_, replicator_,          sequencer_,     coherence_,
                            committer_,       node_.replay_records, loss_tolerance_};
  ExitGate exits_{replay_endpoint_, replicator_,
                  [this](Rank rank) { requests_.handle_exit_change(rank); }};
  PageOwnership ownership_{node_.environment, replicator_,  sequencer_,
                           coherence_,        node_.copies, replay_};

  UnverifiedResults results_{node_.environment, replicator_, node_.unverified_reasons,
                             node_.path_uses};

  const Endpoint<SyncMessage> sync_endpoint_;
  // It only stores the references to the three components that follow it.
  RequestHandler requests_{sync_endpoint_, replicator_, node_.sessions, coherence_, committer_,
                           locks_,         conditions_, barrier_,       regions_,   checkpoints_,
                           replay_,        ownership_,  exits_,         results_,   suffixes_};
  LockTokens locks_{sync_endpoint_, coherence_, suffixes_, races_, requests_};
  Conditions conditions_{sync_endpoint_, requests_};
  Barrier barrier_{sync_endpoint_, node_.replicas, node_.barriers, requests_};
  LockManager lock_manager_{sync_endpoint_, coherence_, suffixes_};

  const Endpoint<RecoveryMessage> recovery_endpoint_;
  Snapshots snapshots_{recovery_endpoint_, replicator_,         sequencer_,
                       results_,           node_.snapshot_host, node_.is_snapshot_requested};
  Recovery recovery_{recovery_endpoint_,
                     {replicator_, copier_, transfers_, checkpoint_transfers_, sequencer_,
                      coherence_, migration_, lock_manager_, locks_, barrier_, snapshots_, results_,
                      node_.rebuilder, [this] { node_.sessions.start_workers(); }}};

  bool is_running_ = false;
  std::vector<std::pair<NodeId, Envelope>> early_messages_;
};

}  // namespace tidemark
