// Stencil prediction compresses StageEntry entries between a primary and a backup, below the
// protocol. The backup's protocol receives the same bytes as without it, in another order, which
// the bulk lane permits anyway. So no log holds a predicted record.
//
//   primary                                          backup
//   PredictedEntries ──────────────────────────────► decodes against its pages and earlier diffs
//                    ◄────────────────────────────── BatchResult
//   the entries whose hashes did not match, as they are ──►
//
// A batch waits only for entries that the primary has sent, or put in a batch, before it. So no
// batches wait for each other in a cycle.
#pragma once

#include "protocol/engine/messages.h"
#include "stencil/codec/batch_codec.h"

namespace tidemark {

// What both ends read of one block. All other pages read as zeros.
struct InputBlock {
  ArrayBlock location;
  PageSet committed_pages;
  // The entry whose diff gives the block's new version, or 0 if there is none outside the batch.
  uint64_t log_index = 0;
  TIDEMARK_FIELDS(location, committed_pages, log_index)
};

struct PredictedEntries {
  Epoch epoch{};
  ShardId shard{};
  uint64_t batch_index = 0;
  // The backup decodes once it has executed this entry, and has the entries of `inputs`.
  uint64_t base_log_index = 0;
  // See ArrayWindow.
  uint32_t first_offset = 0;
  std::vector<InputBlock> inputs;
  // One for each of batch.blocks. Each satisfies find_staged_diff(), and lacks the bytes of that
  // diff.
  std::vector<Envelope> envelopes;
  PredictedBatch batch;
  TIDEMARK_FIELDS(epoch, shard, batch_index, base_log_index, first_offset, inputs, envelopes, batch)
};

struct BatchResult {
  Epoch epoch{};
  uint64_t batch_index = 0;
  // Indices in PredictedEntries::envelopes.
  std::vector<uint32_t> missing_indices;
  TIDEMARK_FIELDS(epoch, batch_index, missing_indices)
};

using StencilMessage = std::variant<PredictedEntries, BatchResult>;

// The diff of a LogAppend that has only a StageEntry with only that diff, or null.
inline BlockDiff* find_staged_diff(Envelope& envelope) {
  auto* append = std::get_if<LogAppend>(&envelope.message);
  if (append == nullptr || append->entries.size() != 1) return nullptr;
  auto* stage = std::get_if<StageEntry>(&append->entries.front());
  return stage != nullptr && stage->diffs.size() == 1 ? &stage->diffs.front().diff : nullptr;
}

// No batch has entries from both sides of such an entry, in itself or among its inputs.
inline bool ends_interval(const LogEntry& entry) {
  return std::holds_alternative<CommitEntry>(entry) || std::holds_alternative<ExitEntry>(entry) ||
         std::holds_alternative<FailureEntry>(entry);
}

}  // namespace tidemark
