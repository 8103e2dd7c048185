#pragma once

#include <atomic>
#include <map>

#include "node/pages/change_queue.h"
#include "snapshot/freezable_store.h"

namespace tidemark {

// A PageStore in a memory file that workers map. Background threads apply large diffs, and the
// calling thread takes over a block's diffs when it needs the block. Pages that their worker
// preserves are copied only then. One thread calls it.
class SharedPageStore final : public FreezableStore {
 public:
  explicit SharedPageStore(unsigned thread_count);

  void apply_diff(const BlockDiff& diff) override;
  std::byte* get_block(Area area, BlockId block) override;
  void prefetch_bytes(Area area, const BlockDiff& diff) override;
  const std::byte* get_worker_block(Rank rank, BlockId block) override;
  void copy_worker_pages(Rank rank, PageSet pages) override;
  void discard_pages(Area area, PageSet pages) override;
  void free_blocks(BlockRange blocks) override;
  uint32_t get_discard_count(BlockId block) const override;
  PageMask get_pinned_pages(BlockId block) const override;
  void set_pinned_pages(BlockId block, PageMask pages) override;
  PageReader create_page_reader(BlockId block) override;

  // `file` holds the view of the rank's new worker, at the offsets of the shared address space.
  void attach_worker(Rank rank, FileDescriptor file);
  void detach_worker(Rank rank);
  // Wakes the background threads for the diffs of the preceding calls.
  void start_background_diffs();
  // Applies the pending diffs on the calling thread, and waits for those of background threads.
  void finish_pending_diffs() { changes_.finish_all_blocks(); }
  // Frees the kernel's page tables of all areas and views.
  void remap_files() const {
    memory_.remap_areas();
    for (const auto& [rank, view] : worker_views_) view->remap_file();
  }
  int get_descriptor() const { return file_.get(); }
  SharedNodeState& get_node_state() const { return memory_.get_node_state(); }
  Mapping map_path_use_table() const { return memory_.map_path_use_table(); }

 private:
  // Queues the block's deferred copy, and returns whether it had one. While the worker is attached,
  // the caller must finish the block.
  bool start_deferred_copy(BlockId block);
  void free_pages(Area area, PageSet pages);
  void queue_change(BlockId block, PageChange change, size_t size_bytes, bool is_small);
  void write_change(const PageChange& change);
  // Returns the block in Area::replica, with memory for `pages`.
  std::byte* prepare_pages(PageSet pages);
  void populate_pages(PageSet pages);
  void trim_heap(size_t new_page_count);

  FileDescriptor file_;
  NodeMemory memory_;
  // Per block, the pages of Area::replica that diffs have given memory. Only a hint.
  Mapping populated_pages_;
  // The pages populated so far, and the count at which the heap is trimmed next.
  std::atomic<size_t> populated_page_count_ = 0;
  std::atomic<size_t> next_trim_page_count_ = 0;
  // These two count since start_background_diffs().
  unsigned inline_change_count_ = 0;
  size_t diff_size_bytes_ = 0;
  std::map<Rank, std::shared_ptr<const WorkerView>> worker_views_;
  DeferredCopies deferred_copies_;

  // Its threads use the other members.
  ChangeQueue changes_;
};

}  // namespace tidemark
