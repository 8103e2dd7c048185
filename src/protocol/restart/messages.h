// Messages that carry checkpoints from a primary to its backups, outside the shard's log, and that
// prepare ranks for a move.
#pragma once

#include <variant>

#include "protocol/replication/log_entry.h"

namespace tidemark {

struct CheckpointPart {
  ShardId shard{};
  CheckpointId checkpoint{};
  uint64_t offset = 0;
  Bytes bytes;
  TIDEMARK_FIELDS(shard, checkpoint, offset, bytes)
};

// The backup has stored the part.
struct CheckpointPartAck {
  ShardId shard{};
  CheckpointId checkpoint{};
  uint64_t offset = 0;
  TIDEMARK_FIELDS(shard, checkpoint, offset)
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

using RestartMessage =
    std::variant<CheckpointPart, CheckpointPartAck, StorageFailed, MoveQuery, MoveAnswer>;

}  // namespace tidemark
