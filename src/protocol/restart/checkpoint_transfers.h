#pragma once

#include <list>

#include "protocol/replication/shard_copier.h"
#include "protocol/replication/transfer_queue.h"
#include "protocol/restart/messages.h"

namespace tidemark {

// Sends the checkpoints of the local ranks beside their shards' logs, a few parts at a time, for
// one epoch. It selects a pending checkpoint once every backup has stored it, except for a
// commit checkpoint, which its CommitEntry selects.
//
// The copy of a shard includes its newest checkpoint and the inputs since. So a replica that
// becomes in-sync can replay the rank, and needs nothing from the rank's worker for that. A pending
// commit checkpoint may never become valid, so the copy then includes the selected one too.
class CheckpointTransfers {
 public:
  // `on_selected` runs after the event in which a rank's checkpoint was selected, or its commit
  // checkpoint was stored.
  CheckpointTransfers(const Endpoint<RestartMessage>& node, ReplicatedLog& log, ShardCopier& copier,
                      TransferQueue& openings, std::function<void(Rank)> on_selected)
      : node_(node),
        log_(log),
        copier_(copier),
        openings_(openings),
        on_selected_(std::move(on_selected)) {}

  // Starts the copies to the joining replicas, and continues once those have opened the
  // checkpoints. Follows the epoch's FailureEntry entries, and precedes its inputs and
  // ShardCopier::start_copies().
  void start_copies(Continuation on_opened);
  // Requires a pending checkpoint. Its transfer replaces the copy of an older one, unless the job
  // is waiting for that, or it is a commit checkpoint.
  void send_pending(ShardId shard);
  // Ends the transfers that are complete or whose checkpoint is discarded, and fills the window.
  void advance_transfers();
  // Whether every replica has stored the shard's pending commit checkpoint.
  bool is_pending_stored(ShardId shard) const;
  // Every replica of this epoch has the shard's RestartState::transfer_base.
  void record_base(ShardId shard) { shards_with_base_.insert(shard); }

  void handle_message(NodeId source, const CheckpointCopyStart& start);
  void handle_message(NodeId source, CheckpointPart& part);
  void handle_message(NodeId source, const CheckpointPartAck& ack);

 private:
  struct FileTransfer {
    PartAddress next_address;
    uint64_t size_bytes = 0;
    std::vector<NodeId> destinations;

    bool is_sent() const { return destinations.empty() || next_address.offset == size_bytes; }
  };
  struct Transfer {
    ShardId shard{};
    CheckpointId checkpoint{};
    // By CheckpointFile.
    std::vector<FileTransfer> files;
    // For each part in flight: the backups that have not stored it.
    std::map<PartAddress, size_t> missing_ack_counts;
    // The transfer of a commit checkpoint is complete, and stays until that is no longer pending.
    bool awaits_commit = false;

    bool is_complete() const;
  };

  const RestartState& get_state(ShardId shard) const {
    return log_.get_replicas().get_replica(shard).get_restart_state();
  }
  bool is_pending(const Transfer& transfer) const;
  bool is_retained(const Transfer& transfer) const;
  // Returns the transfer of what the backups lack of the shard's `checkpoint`. The joining
  // ones lack the first `log_size` bytes of its input log.
  Transfer plan_transfer(ShardId shard, const Checkpoint& checkpoint, uint64_t log_size) const;
  Transfer start_copy(ShardId shard, const Checkpoint& checkpoint);
  // Requires a complete transfer. Returns whether it has ended.
  bool finish_transfer(Transfer& transfer);
  // Runs the shard's entry of `open_copies_`, once the backups have its log. Does nothing while
  // a transfer of the shard is incomplete.
  void finish_copy(ShardId shard);
  void send_next_part(Transfer& transfer, FileTransfer& file);
  void send_part(Transfer& transfer, const PartAddress& address, std::vector<NodeId> destinations);
  size_t get_part_size(const Transfer& transfer, const PartAddress& address) const;

  const Endpoint<RestartMessage>& node_;
  ReplicatedLog& log_;
  ShardCopier& copier_;
  TransferQueue& openings_;
  const std::function<void(Rank)> on_selected_;
  const bool is_transitional_ = node_.configuration->is_transitional();
  // The shards whose joining replicas have no checkpoint yet; see ShardCopier::delay_completion().
  std::map<ShardId, Continuation> open_copies_;
  std::set<ShardId> shards_with_base_;
  // The oldest transfer takes the whole window.
  std::list<Transfer> transfers_;
  // The host's callbacks have weak references to this, because they may outlive the epoch.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tidemark
