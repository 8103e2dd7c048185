#include "protocol/restart/rank_moves.h"

namespace tidemark {

void RankMoves::start_epoch() {
  for (const Rank rank : node_.configuration->moving_ranks) {
    if (!node_.is_primary(to_shard(rank))) continue;
    start_indices_[rank] = log_.get_replicas().get_replica(to_shard(rank)).get_log_index();
    if (get_readiness(rank) == Readiness::awaiting_checkpoint) request_checkpoint_(rank);
  }
}

void RankMoves::handle_copies_complete(bool can_move_ranks) {
  if (can_move_ranks && !node_.configuration->moving_ranks.empty()) return send_queries(false);
  node_.host.report_copies_complete(node_.configuration->epoch, can_move_ranks);
}

void RankMoves::send_queries(bool is_final) {
  std::set<NodeId> nodes;
  for (const Rank rank : node_.configuration->moving_ranks) {
    nodes.insert(node_.get_primary(to_shard(rank)));
  }
  is_final_round_ = is_final;
  missing_answer_count_ = nodes.size();
  for (const NodeId node : nodes) node_.send_message(node, MoveQuery{is_final});
}

void RankMoves::handle_message(NodeId /*source*/, const MoveAnswer& answer) {
  can_move_ranks_ &= answer.can_move_ranks;
  if (--missing_answer_count_ != 0) return;
  if (can_move_ranks_ && !is_final_round_) return send_queries(true);
  node_.host.report_copies_complete(node_.configuration->epoch, can_move_ranks_);
}

RankMoves::Readiness RankMoves::get_readiness(Rank rank) const {
  const ShardReplica& replica = log_.get_replicas().get_replica(to_shard(rank));
  const RestartState& restart = replica.get_restart_state();
  if (replica.get_record().state != RankState::alive || !restart.takes_checkpoints) {
    return Readiness::ready;
  }
  if (checkpoints_.is_removing_protection(rank)) return Readiness::immovable;
  if (!restart.selected) {
    if (restart.pending || restart.unprotected_reason.empty())
      return Readiness::awaiting_checkpoint;
    // A restartable program that allows no checkpoint at all moves as with --restart phases.
    const bool uses_phases =
        replica.get_record().mode == RankMode::restartable && restart.selected_count == 0;
    return uses_phases ? Readiness::ready : Readiness::immovable;
  }
  const bool is_fresh = to_index(restart.selected->id) > start_indices_.at(rank);
  return is_fresh ? Readiness::ready : Readiness::awaiting_checkpoint;
}

void RankMoves::handle_rank_change() {
  if (!waiting_root_) return;
  Readiness readiness = Readiness::ready;
  for (const auto& [rank, index] : start_indices_) {
    if (get_readiness(rank) == Readiness::awaiting_checkpoint) request_checkpoint_(rank);
    readiness = std::max(readiness, get_readiness(rank));
  }
  if (readiness == Readiness::awaiting_checkpoint) return;
  node_.send_message(*std::exchange(waiting_root_, std::nullopt),
                     MoveAnswer{readiness == Readiness::ready});
}

void RankMoves::handle_message(NodeId source, const MoveQuery& query) {
  if (!query.is_final) {
    waiting_root_ = source;
    return handle_rank_change();
  }
  MoveAnswer answer{true};
  std::vector<ShardId> shards;
  for (const auto& [rank, index] : start_indices_) {
    answer.can_move_ranks &= get_readiness(rank) == Readiness::ready;
    checkpoints_.pin_protection(rank);
    shards.push_back(to_shard(rank));
  }
  // The next epoch may lack this node's copy of the SelectCheckpointEntry.
  log_.await_replication(shards, [this, source, answer] { node_.send_message(source, answer); });
}

}  // namespace tidemark
