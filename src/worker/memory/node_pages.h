// The node's areas and block states, addressed by the worker's view pages.
#pragma once

#include "channel/node_memory.h"
#include "protocol/types/page_order.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// The pages of a permuted view block are in several node blocks, each with its own pins, pending
// diffs and discard count. Guarded by the worker's mutex.
class NodePages {
 public:
  explicit NodePages(const NodeMemory& memory) : memory_(memory) {}

  PageOrders& get_orders() { return orders_; }
  const PageOrder* find_order(BlockId block) const { return orders_.find_order(block); }

  // The pages of a block are adjacent unless it is permuted.
  const std::byte* get_page(Area area, BlockId block, unsigned index) const;
  // Returns the subset of `pages` that is still pinned after this thread's earlier reads.
  PageMask get_pinned_pages(PageSet pages) const;
  // Blocks until the node has applied the diffs of `pages` that it runs in the background.
  void wait_for_pending_diffs(PageSet pages) const {
    wait_for_pending_diffs(pages, find_order(pages.block));
  }
  // The same without the mutex, given the result of find_order().
  void wait_for_pending_diffs(PageSet pages, const PageOrder* order) const;

  // Translates the sources of one reply into view pages.
  void translate_sources(std::vector<PageSource>& sources);
  // Returns whether this thread's earlier copies of `pages` of `source` are valid. `source` is from
  // the latest call of translate_sources().
  bool is_source_current(const PageSource& source, PageMask pages) const;

 private:
  const NodeMemory& memory_;
  PageOrders orders_;
  // Those of the permuted node blocks of the latest reply, in block order.
  std::vector<std::pair<BlockId, uint32_t>> discard_counts_;
};

}  // namespace tidemark
