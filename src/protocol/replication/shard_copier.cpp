#include "protocol/replication/shard_copier.h"

namespace tidemark {

void ShardCopier::start_copies() {
  if (!node_.configuration->is_transitional()) return;
  for (const ShardId shard : replicas_.get_primary_shards()) {
    if (!replicator_.add_joining_backups(shard)) continue;
    uncopied_blocks_[shard] = replicas_.get_replica(shard).get_used_blocks();
    missing_pages_[shard] = replicas_.get_replica(shard).list_unsent_pages();
    // Even an empty shard needs an entry, whose acknowledgement covers the header.
    uncopied_blocks_[shard].insert(BlockId{0});
  }
  const size_t window = std::max<size_t>(
      1, size_t{2} * node_.options.copy_window_block_count / (uncopied_blocks_.size() + 1));
  stream_count_ += window * uncopied_blocks_.size();
  for (const auto& entry : uncopied_blocks_) {
    for (size_t count = 0; count < window; ++count) {
      node_.defer_continuation([this, shard = entry.first] { copy_next_block(shard); });
    }
  }
  finish_stream();
}

Continuation ShardCopier::delay_completion() {
  ++stream_count_;
  return [this] { finish_stream(); };
}

void ShardCopier::copy_next_block(ShardId shard) {
  std::set<BlockId>& blocks = uncopied_blocks_.at(shard);
  if (blocks.empty()) return finish_stream();
  const BlockId block = blocks.extract(blocks.begin()).value();
  const PageMask missing_pages = find_pages(missing_pages_.at(shard), block);
  replicator_.append_entry(
      shard, CopyEntry{replicas_.get_replica(shard).copy_block(block, missing_pages)});
  replicator_.await_replication({shard}, [this, shard] { copy_next_block(shard); });
}

void ShardCopier::finish_stream() {
  if (--stream_count_ != 0) return;
  CopiesComplete local;
  for (const Rank rank : replicas_.get_local_ranks()) {
    const CommitRecord& record = replicas_.get_record(rank);
    local.can_move_ranks &=
        record.state != RankState::alive || record.mode == RankMode::restartable ||
        replicas_.get_replica(to_shard(rank)).get_restart_state().takes_checkpoints;
  }
  handle_message(node_.self, local);
}

void ShardCopier::handle_message(NodeId /*source*/, const CopiesComplete& complete) {
  subtree_.can_move_ranks &= complete.can_move_ranks;
  if (++reported_count_ <= node_.tree.get_children().size()) return;
  if (const auto parent = node_.tree.get_parent()) return node_.send_message(*parent, subtree_);
  on_complete_(subtree_.can_move_ranks);
}

}  // namespace tidemark
