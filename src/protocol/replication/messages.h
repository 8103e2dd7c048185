// Messages between the replicas of a shard.
#pragma once

#include <map>
#include <variant>

#include "protocol/replication/log_entry.h"

namespace tidemark {

struct LogAppend {
  ShardId shard{};
  uint64_t first_index = 0;
  // Every replica has the entries up to this index.
  uint64_t stable_index = 0;
  std::vector<LogEntry> entries;
  // For each PrepareEntry that came from the receiver, by log index: the sequence number of its
  // message. Such an entry has no diffs if they equal those that the receiver has retained. The
  // parts of a message that was split may name each other's entries.
  std::map<uint64_t, uint32_t> echo_sequences;
  TIDEMARK_FIELDS(shard, first_index, stable_index, entries, echo_sequences)
};

// From a backup: it has executed the log up to `index`. Also its first message in each epoch.
struct LogAck {
  ShardId shard{};
  uint64_t index = 0;
  TIDEMARK_FIELDS(shard, index)
};

// From a new primary whose log ends at `index`, to a backup whose log is longer.
struct LogPull {
  ShardId shard{};
  uint64_t index = 0;
  TIDEMARK_FIELDS(shard, index)
};

// Acknowledges one MigrationPages or ReplayEnd.
struct TransferAck {
  TIDEMARK_FIELDS()
};

// To a joining replica, which executes the log entries after `header.log_index`.
struct CopyStart {
  ShardId shard{};
  ShardHeader header;
  TIDEMARK_FIELDS(shard, header)
};

// Up the tree: the joining replicas of the subtree's primaries have every block.
struct CopiesComplete {
  bool can_move_ranks = true;
  TIDEMARK_FIELDS(can_move_ranks)
};

using ReplicationMessage =
    std::variant<LogAppend, LogAck, LogPull, CopyStart, CopiesComplete, TransferAck>;

}  // namespace tidemark
