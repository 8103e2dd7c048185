#pragma once

#include "protocol/replication/replicator.h"

namespace tidemark {

// Fills the joining replicas of the local primary shards while those keep changing, for one epoch.
//
// A joining replica executes the log from the position of its ShardHeader. Its result is wrong for
// the blocks that existed at that position, until a CopyEntry replaces each of them. This requires
// that entries treat blocks independently, so no page moves or is combined in such an epoch.
class ShardCopier {
 public:
  // The root calls `on_complete` when the copies of all nodes are complete.
  ShardCopier(const Endpoint<ReplicationMessage>& node, const ReplicaSet& replicas,
              Replicator& replicator, std::function<void(bool can_move_ranks)> on_complete)
      : node_(node),
        replicas_(replicas),
        replicator_(replicator),
        on_complete_(std::move(on_complete)) {}

  // Requires synchronized logs, and that foreign pages have been removed.
  void start_copies();
  // Precedes start_copies(). The copies are complete only after a call of the result.
  Continuation delay_completion();
  void handle_message(NodeId source, const CopiesComplete& complete);

 private:
  void copy_next_block(ShardId shard);
  void finish_stream();

  const Endpoint<ReplicationMessage>& node_;
  const ReplicaSet& replicas_;
  Replicator& replicator_;
  const std::function<void(bool)> on_complete_;
  std::map<ShardId, std::set<BlockId>> uncopied_blocks_;
  // The pages that were being rebuilt when the copy started. Their InstallEntry has the contents.
  std::map<ShardId, std::vector<PageSet>> missing_pages_;
  // A stream has one unacknowledged block at a time, which bounds the memory of a copy (I6).
  // The count also includes the delays, and start_copies() until it returns.
  size_t stream_count_ = 1;
  // How many of this node and its children have completed their copies.
  size_t reported_count_ = 0;
  CopiesComplete subtree_;
};

}  // namespace tidemark
