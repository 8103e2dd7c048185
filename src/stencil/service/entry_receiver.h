#pragma once

#include <list>

#include "stencil/service/stencil_context.h"

namespace tidemark {

// The backup's end: decodes batches, and passes their entries to the protocol.
class EntryReceiver {
 public:
  explicit EntryReceiver(StencilContext& context) : context_(context) {}

  // Keeps the diffs that later batches can have as inputs.
  void deliver_envelope(NodeId source, Envelope envelope);
  void add_batch(NodeId source, PredictedEntries entries);
  // Starts to decode the batches whose inputs have arrived, and drops the diffs of finished
  // intervals.
  void start_ready_batches();
  void discard_entries();
  bool is_idle() const { return waiting_batches_.empty() && logs_.empty(); }

 private:
  struct Batch {
    NodeId source{};
    PredictedEntries entries;
  };
  struct ReceivedDiff {
    uint64_t log_index = 0;
    BlockDiff diff;
  };
  struct ReceivedLog {
    // The latest of each block.
    std::map<BlockId, ReceivedDiff> diffs;
    // The indices of the unexecuted entries that satisfy ends_interval().
    std::set<uint64_t> interval_ends;
  };

  void record_entries(const LogAppend& append);
  void drop_finished_diffs();
  // Returns nothing while an entry that `entries` needs has not arrived.
  std::optional<std::vector<WindowDiff>> collect_input_diffs(const PredictedEntries& entries) const;
  void decode_entries(const std::shared_ptr<Batch>& batch, std::vector<WindowDiff> input_diffs);
  void deliver_entries(Batch& batch, const std::map<uint32_t, Bytes>& diffs);

  StencilContext& context_;
  std::map<ShardId, ReceivedLog> logs_;
  std::list<std::shared_ptr<Batch>> waiting_batches_;
};

}  // namespace tidemark
