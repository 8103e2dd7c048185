// Messages that carry checkpoints from a primary to its backups, outside the shard's log, and that
// prepare ranks for a move.
#pragma once

#include <variant>

#include "protocol/replication/log_entry.h"
#include "protocol/types/move_requirements.h"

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

// The backup has stored the part, or needs it again with PartEncoding::chunk_contents.
struct CheckpointPartAck {
  PartAddress address;
  bool is_chunk_missing = false;
  TIDEMARK_FIELDS(address, is_chunk_missing)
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

enum class MoveReadiness : uint8_t { ready, preparing, immovable };

struct MoveAnswer {
  MoveReadiness readiness = MoveReadiness::immovable;
  // The cause of `immovable`.
  std::string obstacle;
  TIDEMARK_FIELDS(readiness, obstacle)
};

struct MoveTrialSubject {
  Rank rank{};
  // Nothing for a rank that moves by starting again in main.
  std::optional<CheckpointId> checkpoint;
  bool operator==(const MoveTrialSubject&) const = default;
  TIDEMARK_FIELDS(rank, checkpoint)
};

// From the primary of a moving rank to its target.
struct MoveTrial {
  MoveTrialSubject subject;
  MoveRequirements requirements;
  TIDEMARK_FIELDS(subject, requirements)
};

struct MoveTrialResult {
  MoveTrialSubject subject;
  // Why the rank could not continue on the sender. It is empty after a success.
  std::string error;
  TIDEMARK_FIELDS(subject, error)
};

using RestartMessage =
    std::variant<CheckpointCopyStart, CheckpointPart, CheckpointPartAck, StorageFailed, MoveQuery,
                 MoveAnswer, MoveTrial, MoveTrialResult>;

}  // namespace tidemark
