// What an interval checkpoint keeps of the interval that it interrupts. A failure discards the
// node's copy of both parts, so the restored process repeats them.
// See journal/decisions/interval-checkpoints.md.
#pragma once

#include <set>
#include <vector>

#include "worker/paging/worker_context.h"

namespace tidemark {

// It is part of the process image.
struct OpenInterval {
  struct BlockWrites {
    PageSet pages;
    // The masked records of `pages`, in ascending order.
    std::vector<std::byte> records;
    std::vector<uint16_t> record_sizes;
  };

  // The rank has acquired these since its last commit, and holds them.
  std::set<LockId> locks;
  std::vector<BlockWrites> writes;
};

// Returns the differences between the dirty pages of `blocks` and their twins. It requires the
// mutex, and that no thread of the program runs.
std::vector<OpenInterval::BlockWrites> encode_uncommitted_writes(WorkerContext& context,
                                                                 std::span<const BlockId> blocks);

}  // namespace tidemark
