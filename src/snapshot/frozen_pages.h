#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

#include "protocol/types/page_order.h"
#include "snapshot/freezable_store.h"

namespace tidemark {

// Pages of Area::replica as they were at one moment. A background thread copies blocks ahead of the
// job, and the job's thread copies a block that it is about to change if that has not happened yet.
// One other thread takes the copies. Thread-safe.
class FrozenPages {
 public:
  struct BlockCopy {
    // View pages.
    PageSet pages;
    // The pages without gaps.
    Bytes contents;
  };

  // `pages` names each block once. `store` must outlive this object. Copies occupy at most
  // `max_copy_count` (at least 2) blocks of memory. `orders` translates `pages`, which are node
  // pages.
  FrozenPages(FreezableStore& store, std::vector<PageSet> pages, size_t max_copy_count,
              PageOrders orders = {});
  ~FrozenPages() { cancel_copying("the snapshot was abandoned"); }

  // One thread calls this before each change of a node `block`. Waits if the memory for copies is
  // exhausted, and cancels if the disk makes no progress meanwhile, because a silent node is
  // evicted.
  void preserve_block(BlockId block);
  // Blocks. Returns nothing after the last block. Throws std::runtime_error after a cancellation.
  std::optional<BlockCopy> take_copy();
  // Frees the copies, and returns once no thread reads the store. The first reason is kept.
  void cancel_copying(const std::string& reason);

 private:
  struct Source {
    PageMask pages = 0;
    // It is empty for a permuted block.
    FreezableStore::PageReader read_pages;
    bool is_being_copied = false;
  };
  struct PermutedBlock {
    FreezableStore::PageReader read_pages;
    // The frozen pages that preserve_block() has not handled. Only that function accesses them.
    PageMask unpreserved_pages = 0;
  };

  void preserve_view_block(BlockId block);
  void read_permuted_page(BlockId view_block, unsigned index, std::byte* target) const;
  void copy_ahead(const std::vector<PageSet>& pages);
  // Does nothing if another thread has begun to copy the block. Releases `lock` meanwhile.
  void copy_block(std::unique_lock<std::mutex>& lock, BlockId block);

  const size_t max_copy_count_;
  const PageOrders orders_;
  // By node block. Only the constructor inserts.
  std::unordered_map<BlockId, PermutedBlock> permuted_blocks_;
  std::mutex mutex_;
  std::condition_variable changed_;
  // View blocks whose copy is not complete.
  std::unordered_map<BlockId, Source> sources_;
  size_t running_copy_count_ = 0;
  std::deque<BlockCopy> copies_;
  std::optional<std::string> cancellation_reason_;
  std::jthread copier_;
};

// Passes all calls to another store, and preserves frozen pages before they can change. One thread
// calls it.
class CopyOnWriteStore final : public PageStore {
 public:
  explicit CopyOnWriteStore(FreezableStore& store) : store_(store) {}

  // Replaces the pages that were frozen before. They are preserved while the result has an owner.
  std::shared_ptr<FrozenPages> freeze_pages(const std::vector<PageSet>& pages,
                                            size_t max_copy_count, PageOrders orders = {});

  void apply_diff(const BlockDiff& diff) override;
  void prefetch_bytes(Area area, const BlockDiff& diff) override {
    store_.prefetch_bytes(area, diff);
  }
  std::byte* get_block(Area area, BlockId block) override;
  const std::byte* get_worker_block(Rank rank, BlockId block) override {
    return store_.get_worker_block(rank, block);
  }
  void copy_worker_pages(Rank rank, PageSet pages) override;
  void discard_pages(Area area, PageSet pages) override;
  void free_blocks(BlockRange blocks) override { store_.free_blocks(blocks); }
  uint32_t get_discard_count(BlockId block) const override {
    return store_.get_discard_count(block);
  }
  PageMask get_pinned_pages(BlockId block) const override { return store_.get_pinned_pages(block); }
  void set_pinned_pages(BlockId block, PageMask pages) override {
    store_.set_pinned_pages(block, pages);
  }

 private:
  void preserve_block(Area area, BlockId block);

  FreezableStore& store_;
  std::weak_ptr<FrozenPages> frozen_pages_;
};

}  // namespace tidemark
