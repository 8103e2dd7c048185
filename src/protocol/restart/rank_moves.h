#pragma once

#include "protocol/restart/checkpoints.h"

namespace tidemark {

// Prepares the Configuration::moving_ranks of one epoch, once its shard copies are complete.
//
// A move is a failure that the job causes itself, so it must never lose a rank. Each rank is
// therefore held at its next checkpoint, which leaves no commit or output to replay, and its target
// tries to restore that checkpoint while the old process still exists.
//
// The root asks the ranks' nodes twice. They first answer when all their trials have succeeded. A
// rank may need the progress of a held one to reach its own checkpoint, so holds expire and begin
// again. With its second answer, a node confirms its holds, and promises to keep the ranks
// protected until the epoch ends.
class RankMoves {
 public:
  RankMoves(const Endpoint<RestartMessage>& node, ReplicatedLog& log, Checkpoints& checkpoints,
            std::function<void(Rank)> request_checkpoint)
      : node_(node),
        log_(log),
        checkpoints_(checkpoints),
        request_checkpoint_(std::move(request_checkpoint)) {}

  // At the root. Leads to JobHost::report_copies_complete().
  void handle_copies_complete(bool can_move_ranks);
  // The checkpoint or the state of a local rank has changed.
  void handle_rank_change();

  void handle_message(NodeId source, const MoveQuery& query);
  void handle_message(NodeId source, const MoveAnswer& answer);
  void handle_message(NodeId source, const MoveTrial& trial);
  void handle_message(NodeId source, const MoveTrialResult& result);

 private:
  enum class Phase : uint8_t { idle, preparing, confirmed, cancelled };
  struct Move {
    NodeId target{};
    // The latest trial, and whether it has succeeded.
    std::optional<MoveTrialSubject> trial;
    bool has_passed_trial = false;
    // After an expiry, the rank runs for these ticks, or until it has this number of arrivals.
    unsigned free_tick_count = 0;
    uint64_t next_arrival_count = 0;
  };

  const ShardReplica& get_replica(Rank rank) const {
    return log_.get_replicas().get_replica(to_shard(rank));
  }
  void send_queries(bool is_final);
  void send_answer(MoveReadiness readiness);

  // Takes the next step for each local move, and returns the state of the least ready one.
  MoveReadiness advance_moves();
  MoveReadiness advance_move(Rank rank, Move& move);
  MoveReadiness advance_trial(Move& move, const MoveTrialSubject& subject);
  void cancel_moves(Rank rank, const std::string& reason);
  void release_holds();
  // Whether the rank has arrived at a barrier that has not completed.
  bool is_in_barrier(Rank rank) const {
    return get_replica(rank).get_record().barrier_count > node_.barrier_count;
  }
  // Whether a local moving rank without a hold may take its checkpoint only after that barrier.
  bool awaits_barrier() const;
  // Lets the ranks whose holds expire outside a barrier reach the next one. Returns whether there
  // is such a rank.
  bool postpone_holds(unsigned tick_count);
  void expire_holds(Rank held_rank);
  void schedule_tick();
  void handle_tick();

  const Endpoint<RestartMessage>& node_;
  ReplicatedLog& log_;
  Checkpoints& checkpoints_;
  const std::function<void(Rank)> request_checkpoint_;
  // The host's callbacks have weak references to this, because they may outlive the epoch.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();

  // These are the state of the node that runs moving ranks.
  std::map<Rank, Move> moves_;
  Phase phase_ = Phase::idle;
  // The cause of Phase::cancelled.
  std::string obstacle_;
  // The root, while it waits for this node's answer.
  std::optional<NodeId> waiting_root_;
  bool is_tick_scheduled_ = false;
  // The ticks since the holds began in which a local transfer or trial ran, and the other ones.
  unsigned busy_tick_count_ = 0;
  unsigned idle_tick_count_ = 0;
  unsigned expiry_count_ = 0;
  // Whether `expiry_count_` has started again, for a barrier that another node's rank may await.
  bool is_second_attempt_ = false;

  // The state of a target.
  std::map<Rank, std::shared_ptr<void>> running_trials_;

  // These are the state of the root.
  bool is_final_round_ = false;
  MoveReadiness readiness_ = MoveReadiness::ready;
  size_t missing_answer_count_ = 0;
};

}  // namespace tidemark
