// Keeps a worker's memory within its allowance, and frees the pages that it no longer uses.
#pragma once

#include <deque>

#include "channel/memory_ledger.h"
#include "restart/system/library_thread.h"
#include "worker/paging/page_translator.h"

namespace tidemark {

// Throws ChannelClosed if `rank` has no account.
MemoryLedger::AccountId get_account(const MemoryLedger& ledger, Rank rank);

// Guarded by the worker's mutex.
class PageEvictor {
 public:
  // Starts a thread that evicts when other processes need memory.
  // The constructor and the destructor do not require the mutex.
  PageEvictor(WorkerContext& context, PageTranslator& translator);
  ~PageEvictor();

  void add_resident_block(BlockId block);
  // Notes that the library has accessed `block` through the alias or the node's memory.
  void record_access(BlockId block);
  // Notes that `block` has invalid pages, which are dropped unless they are fetched again soon.
  void add_invalid_block(BlockId block);
  // Frees resident, clean pages and tells the node.
  void drop_pages(std::vector<PageSet> page_sets);
  // Frees all that the worker keeps for `blocks`, which have no resident pages.
  void free_blocks(BlockRange blocks);

  // Beyond the allowance, evicts clean pages in the order of their first fetch. Throws WorkerError
  // if the uncommitted data of the node's workers alone exceeds the pool.
  void enforce_limit();
  // Call after each commit.
  void finish_interval();
  // Call after each barrier.
  void free_idle_memory();
  bool has_exceeded_allowance() const { return has_exceeded_allowance_; }
  bool has_room_for_before_images() const;

 private:
  // Twins and staged diffs, and MemoryUsage::mirrored_bytes.
  struct BufferSizes {
    uint64_t own_bytes = 0;
    uint64_t mirrored_bytes = 0;
    BufferSizes get_maximum(const BufferSizes& other) const {
      return {std::max(own_bytes, other.own_bytes), std::max(mirrored_bytes, other.mirrored_bytes)};
    }
  };

  void run_background_thread();
  BufferSizes get_buffer_sizes() const;
  MemoryUsage publish_usage();
  // Returns whether it has evicted all clean pages.
  bool evict_pages();
  void trim_buffers();
  // Frees the kernel's page tables of the library's mappings if they exceed their bound.
  void trim_page_tables();

  WorkerContext& context_;
  PageTranslator& translator_;
  OwnedStates<EvictionState> states_{context_.table};
  MemoryLedger ledger_;
  MemoryLedger::AccountId account_;
  // Each eviction frees this much more than it must.
  uint64_t margin_bytes_;
  // Not 0 only while dirty pages leave no space for the clean ones that are in use.
  uint64_t eviction_threshold_bytes_ = 0;
  // A lower bound, from the last eviction of all clean pages in this interval.
  size_t dirty_page_count_ = 0;
  bool has_evicted_in_interval_ = false;
  bool has_exceeded_allowance_ = false;
  // Buffers keep their memory until the second trim_buffers() after its last use.
  BufferSizes peak_sizes_;
  BufferSizes previous_peak_sizes_;
  std::deque<BlockId> eviction_queue_;
  std::vector<BlockId> invalid_blocks_;
  uint32_t barrier_count_ = 0;
  // Changes whenever the page tables are freed, and is never 0.
  uint16_t table_generation_ = 1;
  size_t accessed_extent_count_ = 0;
  // Whether the allowance covered their page tables too, at the last evict_pages().
  bool has_room_for_tables_ = false;
  std::atomic<bool> is_stopping_ = false;
  LibraryThread thread_;
};

}  // namespace tidemark
