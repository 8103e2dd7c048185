#include "protocol/restart/rank_moves.h"

#include <fmt/format.h>

#include "protocol/replication/repeated_effects.h"

namespace tidemark {
namespace {

// These count the ticks of ReplayHost::schedule_tick(). The first timeout doubles with each expiry.
constexpr unsigned kFirstHoldTickCount = 10;
constexpr unsigned kMaxExpiryCount = 4;
// Times the square of the number of expiries, for a job that may have stopped using barriers.
constexpr unsigned kFirstFreeTickCount = 200;
constexpr unsigned kLastFreeTickCount = 1800;
// A healthy job must not wait longer for a membership store that is down. If the store moves the
// ranks later, they replay like failed ones.
constexpr unsigned kConfirmedHoldTickCount = 300;
// Nor does it wait without limit for a transfer or a trial.
constexpr unsigned kMaxBusyTickCount = 6000;

}  // namespace

void RankMoves::handle_copies_complete(bool can_move_ranks) {
  if (can_move_ranks && !node_.configuration->moving_ranks.empty()) return send_queries(false);
  node_.host.report_copies_complete(node_.configuration->epoch, can_move_ranks);
}

void RankMoves::send_queries(bool is_final) {
  std::set<NodeId> nodes;
  for (const auto& [rank, target] : node_.configuration->moving_ranks) {
    nodes.insert(node_.get_primary(to_shard(rank)));
  }
  is_final_round_ = is_final;
  readiness_ = MoveReadiness::ready;
  missing_answer_count_ = nodes.size();
  for (const NodeId node : nodes) node_.send_message(node, MoveQuery{is_final});
}

void RankMoves::handle_message(NodeId /*source*/, const MoveAnswer& answer) {
  if (readiness_ == MoveReadiness::immovable) return;
  readiness_ = std::max(readiness_, answer.readiness);
  if (readiness_ != MoveReadiness::immovable) {
    if (--missing_answer_count_ != 0) return;
    if (readiness_ == MoveReadiness::preparing) return send_queries(false);
    if (!is_final_round_) return send_queries(true);
  } else {
    node_.host.report_move_obstacle(answer.obstacle);
  }
  node_.host.report_copies_complete(node_.configuration->epoch, readiness_ == MoveReadiness::ready);
}

void RankMoves::handle_message(NodeId source, const MoveQuery& query) {
  waiting_root_ = source;
  std::vector<ShardId> shards;
  for (const auto& [rank, target] : node_.configuration->moving_ranks) {
    if (!node_.is_primary(to_shard(rank))) continue;
    moves_.try_emplace(rank, Move{target});
    checkpoints_.unpin_protection(rank);
    shards.push_back(to_shard(rank));
  }
  if (phase_ != Phase::cancelled) phase_ = Phase::preparing;
  if (!query.is_final) return handle_rank_change();
  if (const MoveReadiness readiness = advance_moves(); readiness != MoveReadiness::ready)
    return send_answer(readiness);
  phase_ = Phase::confirmed;
  idle_tick_count_ = 0;
  waiting_root_.reset();
  for (const auto& [rank, move] : moves_) checkpoints_.pin_protection(rank);
  // The next epoch may lack this node's copy of the SelectCheckpointEntry.
  log_.await_replication(
      shards, [this, source] { node_.send_message(source, MoveAnswer{MoveReadiness::ready}); });
}

void RankMoves::send_answer(MoveReadiness readiness) {
  if (const auto root = std::exchange(waiting_root_, std::nullopt))
    node_.send_message(*root, MoveAnswer{readiness, obstacle_});
}

void RankMoves::handle_rank_change() {
  if (phase_ == Phase::idle || phase_ == Phase::confirmed) return;
  const MoveReadiness readiness = advance_moves();
  if (readiness != MoveReadiness::preparing) send_answer(readiness);
}

MoveReadiness RankMoves::advance_moves() {
  MoveReadiness readiness = MoveReadiness::ready;
  for (auto& [rank, move] : moves_) {
    if (phase_ == Phase::cancelled) return MoveReadiness::immovable;
    readiness = std::max(readiness, advance_move(rank, move));
  }
  return readiness;
}

MoveReadiness RankMoves::advance_move(Rank rank, Move& move) {
  const CommitRecord& record = get_replica(rank).get_record();
  const RestartState& restart = get_replica(rank).get_restart_state();
  if (record.state == RankState::exited && restart.stream_usage.has_printed) {
    cancel_moves(rank, "it has printed, and the nodes share no --run-directory");
    return MoveReadiness::immovable;
  }
  if (record.state != RankState::alive) {
    checkpoints_.release_hold(rank);
    return MoveReadiness::ready;
  }
  const bool is_unprotected = !restart.get_newest() && !restart.unprotected_reason.empty();
  // A restartable program that allows no checkpoint at all starts again in main.
  if (!restart.takes_checkpoints ||
      (is_unprotected && record.mode == RankMode::restartable && restart.selected_count == 0)) {
    if (repeats_effects(record, restart)) {
      cancel_moves(rank, "it has no checkpoint, and a second start would be unverified");
      return MoveReadiness::immovable;
    }
    checkpoints_.release_hold(rank);
    return advance_trial(move, {rank});
  }
  if (is_unprotected || checkpoints_.is_removing_protection(rank)) {
    cancel_moves(rank, "it is not protected");
    return MoveReadiness::immovable;
  }
  if (record.barrier_count >= move.next_arrival_count) move.free_tick_count = 0;
  if (move.free_tick_count != 0) {
    schedule_tick();
    return MoveReadiness::preparing;
  }
  const std::optional<CheckpointId> checkpoint = checkpoints_.request_hold(rank);
  if (!checkpoint) {
    request_checkpoint_(rank);
    return MoveReadiness::preparing;
  }
  schedule_tick();
  if (!restart.selected || restart.selected->id != checkpoint) return MoveReadiness::preparing;
  return advance_trial(move, {rank, checkpoint});
}

MoveReadiness RankMoves::advance_trial(Move& move, const MoveTrialSubject& subject) {
  if (move.trial != subject) {
    move = {move.target, subject};
    log_.await_replication({to_shard(subject.rank)}, [this, subject, target = move.target] {
      node_.send_message(target,
                         MoveTrial{subject, node_.host.get_move_requirements(subject.rank)});
    });
  }
  return move.has_passed_trial ? MoveReadiness::ready : MoveReadiness::preparing;
}

void RankMoves::handle_message(NodeId source, const MoveTrial& trial) {
  const auto send_result = [this, source, subject = trial.subject](std::string error) {
    node_.send_message(source, MoveTrialResult{subject, std::move(error)});
  };
  const auto& [rank, checkpoint] = trial.subject;
  std::string error = node_.host.check_move_requirements(trial.requirements);
  if (error.empty()) error = trial.requirements.restart_error;
  if (error.empty() && !checkpoint) error = trial.requirements.start_error;
  if (!error.empty() || !checkpoint) return send_result(std::move(error));
  const RestartState& restart = get_replica(rank).get_restart_state();
  if (!restart.selected || restart.selected->id != checkpoint)
    return send_result("its checkpoint has been discarded");
  running_trials_[rank] = node_.replay_host->start_trial_restore(
      restart.plan_replay(to_shard(rank), get_replica(rank).get_record().interval),
      [send_result](ReplayOutcome outcome) { send_result(std::move(outcome.error)); });
}

void RankMoves::handle_message(NodeId /*source*/, const MoveTrialResult& result) {
  Move& move = moves_.at(result.subject.rank);
  if (phase_ != Phase::preparing || move.trial != result.subject) return;
  move.has_passed_trial = result.error.empty();
  if (!move.has_passed_trial) cancel_moves(result.subject.rank, result.error);
  handle_rank_change();
}

void RankMoves::cancel_moves(Rank rank, const std::string& reason) {
  phase_ = Phase::cancelled;
  release_holds();
  obstacle_ =
      fmt::format("rank {} stays on node {} and does not move to node {}: {}", to_index(rank),
                  to_index(node_.self), to_index(moves_.at(rank).target), reason);
  node_.host.report_cancelled_move(obstacle_);
}

void RankMoves::release_holds() {
  for (const auto& [rank, move] : moves_) checkpoints_.release_hold(rank);
  busy_tick_count_ = idle_tick_count_ = 0;
}

bool RankMoves::awaits_barrier() const {
  return std::ranges::any_of(moves_, [this](const auto& entry) {
    return checkpoints_.is_hold_requested(entry.first) && is_in_barrier(entry.first);
  });
}

bool RankMoves::postpone_holds(unsigned tick_count) {
  bool has_postponed = false;
  for (auto& [rank, move] : moves_) {
    const uint64_t arrival_count = get_replica(rank).get_record().barrier_count;
    if (!checkpoints_.has_hold(rank) || arrival_count == 0 || is_in_barrier(rank)) continue;
    move.free_tick_count = tick_count;
    move.next_arrival_count = arrival_count + 1;
    has_postponed = true;
  }
  return has_postponed;
}

// A rank that runs on to a barrier is not held when the others take their checkpoints, and the job
// may have no further barrier. So it does that only for a local rank that awaits one, or when all
// timeouts have expired, because a rank of another node may await one too.
void RankMoves::expire_holds(Rank held_rank) {
  if (++expiry_count_ < kMaxExpiryCount) {
    if (awaits_barrier()) postpone_holds(kFirstFreeTickCount * expiry_count_ * expiry_count_);
  } else if (!std::exchange(is_second_attempt_, true) && postpone_holds(kLastFreeTickCount)) {
    expiry_count_ = 0;
  } else {
    return cancel_moves(held_rank,
                        "the other moving ranks took no checkpoint while it waited at its own");
  }
  release_holds();
}

void RankMoves::schedule_tick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  node_.replay_host->schedule_tick([this, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) handle_tick();
  });
}

void RankMoves::handle_tick() {
  is_tick_scheduled_ = false;
  // The free ranks join one that has needed no barrier for its checkpoint.
  const bool is_awaited =
      !awaits_barrier() && std::ranges::any_of(moves_, [this](const auto& entry) {
        return checkpoints_.has_hold(entry.first) && !is_in_barrier(entry.first);
      });
  bool has_free_rank = false;
  for (auto& [rank, move] : moves_) {
    if (move.free_tick_count == 0) continue;
    move.free_tick_count = is_awaited ? 0 : move.free_tick_count - 1;
    has_free_rank = true;
  }
  if (has_free_rank) handle_rank_change();
  std::optional<Rank> held_rank;
  bool is_busy = false;
  bool delays_rank = phase_ == Phase::confirmed;
  for (const auto& [rank, move] : moves_) {
    if (!checkpoints_.has_hold(rank)) continue;
    held_rank = rank;
    is_busy |= checkpoints_.is_transferring(rank) || !move.has_passed_trial;
    delays_rank |= checkpoints_.is_delayed_by_hold(rank);
  }
  if (!held_rank || (!is_busy && !delays_rank)) return;
  ++(is_busy ? busy_tick_count_ : idle_tick_count_);
  if (busy_tick_count_ > kMaxBusyTickCount && phase_ == Phase::preparing) {
    cancel_moves(*held_rank, "the transfer or the trial of its checkpoint has timed out");
    return handle_rank_change();
  }
  // The transfers and the trials of the other nodes take about as long as the local ones.
  const unsigned max_tick_count = phase_ == Phase::confirmed
                                      ? kConfirmedHoldTickCount
                                      : (kFirstHoldTickCount << expiry_count_) + busy_tick_count_;
  if (idle_tick_count_ < max_tick_count) return schedule_tick();
  phase_ == Phase::preparing ? expire_holds(*held_rank) : release_holds();
  handle_rank_change();
}

}  // namespace tidemark
