// The diffs of one interval in regions of one size, on their way to one backup. Each is either
// queued, or *dispatched*: sent or part of a batch, and so available as an input.
#pragma once

#include "stencil/service/region_model.h"
#include "stencil/service/stencil_context.h"

namespace tidemark {

// The contents of an ArrayWindow.
struct WindowPlan {
  uint32_t first_offset = 0;
  std::vector<InputBlock> inputs;
  // Those of `inputs` that have a log_index.
  std::vector<WindowDiff> input_diffs;
  // What is encoded, and for a batch the envelope of each.
  std::vector<WindowDiff> diffs;
  std::vector<Envelope> envelopes;
};

class IntervalDiffs {
 public:
  IntervalDiffs(const StencilContext& context, ShardId shard, uint64_t region_size)
      : context_(context), shard_(shard), region_size_(region_size) {}

  // Queues the diff if it has an `envelope`. Returns the envelope of a queued diff of the same
  // block, which the caller sends.
  std::optional<Envelope> add_diff(BlockId region, uint64_t log_index, const BlockDiff& diff,
                                   std::optional<Envelope> envelope);
  uint64_t get_queued_bytes() const { return queued_bytes_; }

  // Dispatches the queued diff that `model`, which may be null, is likely to shrink least.
  // Requires one.
  Envelope take_entry(const RegionModel* model);
  // Dispatches the queued diffs of a stripe: a range of offsets, shifted by each array's lag.
  // Unless `is_complete`, only a stripe that the worker has left well behind in every predicted
  // array.
  std::optional<WindowPlan> take_stripe(const RegionModel& model, bool is_complete);
  // The range of offsets with the most bytes, in `regions`.
  WindowPlan select_sample(const std::vector<BlockId>& regions) const;

 private:
  struct StagedBlock {
    uint64_t log_index = 0;
    BlockDiff diff;
  };
  struct RegionDiffs {
    // Both by offset. Only the latest diff of a block counts.
    std::map<int64_t, StagedBlock> blocks;
    std::map<int64_t, Envelope> queue;
    // The offsets of the first and the latest diff, which show the worker's direction.
    int64_t first_offset = 0;
    int64_t last_offset = 0;
  };

  Envelope take_envelope(RegionDiffs& region, int64_t offset);
  // Returns the start of the stripe for an array without lag.
  std::optional<int64_t> select_stripe(const RegionModel& model, bool is_complete) const;
  bool has_passed_stripe(const RegionModel& model, int64_t begin) const;
  // Adds each block of `locations`. Its value tells whether a dispatched diff of it is an input.
  void add_inputs(const std::vector<BlockId>& regions, const std::map<ArrayBlock, bool>& locations,
                  WindowPlan& plan) const;

  const StencilContext& context_;
  ShardId shard_;
  uint64_t region_size_;
  std::map<BlockId, RegionDiffs> regions_;
  uint64_t queued_bytes_ = 0;
};

}  // namespace tidemark
