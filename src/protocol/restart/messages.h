// Messages that carry checkpoints from a primary to its backups, outside the shard's log, and that
// prepare ranks for a move.
#pragma once

#include <variant>

#include "protocol/replication/log_entry.h"

namespace tidemark {

// To a joining replica, which opens the checkpoint and answers with a TransferAck.
struct CheckpointCopyStart {
  ShardId shard{};
  CheckpointId checkpoint{};
  InputLogSummary earlier_inputs;
  TIDEMARK_FIELDS(shard, checkpoint, earlier_inputs)
};

struct CheckpointPart {
  PartAddress address;
  Bytes bytes;
  TIDEMARK_FIELDS(address, bytes)
};

// The backup has stored the part.
struct CheckpointPartAck {
  PartAddress address;
  TIDEMARK_FIELDS(address)
};

// To a shard's primary: the sender cannot store the shard's checkpoint or inputs.
struct StorageFailed {
  ShardId shard{};
  std::string reason;
  TIDEMARK_FIELDS(shard, reason)
};

// From the root to the primaries of the moving ranks; see RankMoves.
struct MoveQuery {
  bool is_final = false;
  TIDEMARK_FIELDS(is_final)
};

struct MoveAnswer {
  bool can_move_ranks = false;
  TIDEMARK_FIELDS(can_move_ranks)
};

using RestartMessage = std::variant<CheckpointCopyStart, CheckpointPart, CheckpointPartAck,
                                    StorageFailed, MoveQuery, MoveAnswer>;

}  // namespace tidemark
