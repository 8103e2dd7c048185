// The bytes of a diff on their way to the node.
#pragma once

#include "channel/staging_arena.h"
#include "diff/block_diff.h"

namespace tidemark {

// Has its bytes either in `diff` or in the arena.
struct EncodedDiff {
  BlockDiff diff;
  ArenaRange range;

  std::span<const std::byte> get_bytes(const StagingArena& arena) const {
    return range.size != 0 ? arena.get_bytes(range) : diff.bytes.get_view();
  }
};

// Reserves the output of `diff_count` diffs. Throws WorkerError if the arena is full.
std::span<std::byte> reserve_diffs(ArenaWriter& writer, size_t diff_count);
// `bytes` are in the last reservation of `writer`, and after those of earlier calls.
EncodedDiff retain_diff(PageSet pages, std::span<const std::byte> bytes, ArenaWriter& writer);
// Frees the bytes if none of `pages` has a record.
void restrict_diff(EncodedDiff& encoded, PageMask pages, StagingArena& arena);

}  // namespace tidemark
