#pragma once

#include <array>
#include <cstddef>

#include "common/pages.h"
#include "diff/block_diff.h"

namespace tidemark {

// Each area is a sparse, initially zero image of the whole shared address space.
enum class Area : uint8_t {
  // Committed pages of the shards that have a replica on this node. Shards are disjoint.
  replica,
  // Copies of pages whose home is another node.
  cache,
  // What a pinned page contained when it was unpinned.
  twin,
};
inline constexpr std::array kAreas{Area::replica, Area::cache, Area::twin};

// A node's pages. The node's workers read them, and only the node writes them.
//
// A *pinned* page is homed at the shard of a local worker, and serves as that worker's twin. Before
// anything but that worker's own commit changes or discards it, the protocol copies it to
// Area::twin and then unpins it.
class PageStore {
 public:
  virtual ~PageStore() = default;

  // Applies `diff` to Area::replica. May finish in the background, in order within a block.
  virtual void apply_diff(const BlockDiff& diff) = 0;
  // The kBlockSize bytes of `block`, with all earlier diffs applied. Valid until the next call that
  // changes the same block in the same area.
  virtual std::byte* get_block(Area area, BlockId block) = 0;
  // Hints that the bytes which `diff` changes are about to be accessed.
  virtual void prefetch_bytes(Area /*area*/, const BlockDiff& /*diff*/) {}
  // The kBlockSize bytes of `block` in the view of the rank's latest worker, even if it has ended.
  // Only the unsent pages of a commit may be read, until the reply to that commit.
  virtual const std::byte* get_worker_block(Rank rank, BlockId block) = 0;
  // Copies such pages to Area::replica, in the background like a diff. The worker does not change
  // them until the block has no diffs in the background. If the worker preserves them, the copy
  // may be deferred until the next get_block() or apply_diff(); see docs/design/deferred-copies.md.
  virtual void copy_worker_pages(Rank rank, PageSet pages) = 0;
  // Increments the block's discard count, then zeroes the pages and frees their memory.
  virtual void discard_pages(Area area, PageSet pages) = 0;
  // Frees all that the store keeps for `blocks`, which belong to no region and whose pages have
  // been discarded. Takes time for what it frees, not for the length of the range.
  virtual void free_blocks(BlockRange blocks) = 0;
  virtual uint32_t get_discard_count(BlockId block) const = 0;
  virtual PageMask get_pinned_pages(BlockId block) const = 0;
  virtual void set_pinned_pages(BlockId block, PageMask pages) = 0;
};

}  // namespace tidemark
