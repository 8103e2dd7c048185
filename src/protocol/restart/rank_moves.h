#pragma once

#include "protocol/restart/checkpoints.h"

namespace tidemark {

// Prepares the Configuration::moving_ranks of one epoch, once its shard copies are complete.
//
// A move is a failure that the job causes itself, so it must never lose a rank. The root therefore
// asks the nodes of those ranks twice. They first answer when each rank has a fresh checkpoint on
// all its replicas. With their second answer they promise to keep that protection until the epoch
// ends. The promise may block a rank, and so cannot be part of the first answer: another rank may
// need this one's progress to reach its own checkpoint.
class RankMoves {
 public:
  RankMoves(const Endpoint<RestartMessage>& node, ReplicatedLog& log, Checkpoints& checkpoints,
            std::function<void(Rank)> request_checkpoint)
      : node_(node),
        log_(log),
        checkpoints_(checkpoints),
        request_checkpoint_(std::move(request_checkpoint)) {}

  // After recovery: a checkpoint is fresh if it is taken after this call, which asks for those.
  void start_epoch();
  // At the root. Leads to JobHost::report_copies_complete().
  void handle_copies_complete(bool can_move_ranks);
  // The checkpoint or the state of a local rank has changed.
  void handle_rank_change();

  void handle_message(NodeId source, const MoveQuery& query);
  void handle_message(NodeId source, const MoveAnswer& answer);

 private:
  enum class Readiness : uint8_t { ready, awaiting_checkpoint, immovable };

  Readiness get_readiness(Rank rank) const;
  void send_queries(bool is_final);

  const Endpoint<RestartMessage>& node_;
  ReplicatedLog& log_;
  Checkpoints& checkpoints_;
  const std::function<void(Rank)> request_checkpoint_;
  // For each local moving rank, the index of its log at the start of the epoch.
  std::map<Rank, uint64_t> start_indices_;
  // The root, while it waits for this node's first answer.
  std::optional<NodeId> waiting_root_;

  // These are the state of the root.
  bool is_final_round_ = false;
  bool can_move_ranks_ = true;
  size_t missing_answer_count_ = 0;
};

}  // namespace tidemark
