#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <variant>
#include <vector>

#include "channel/node_memory.h"

namespace tidemark {

// A PageStore in a memory file that workers map. Background threads apply large diffs, and the
// calling thread takes over a block's diffs when it needs the block. One thread calls it.
class SharedPageStore final : public PageStore {
 public:
  explicit SharedPageStore(unsigned thread_count);
  ~SharedPageStore() override;

  void apply_diff(const BlockDiff& diff) override;
  std::byte* get_block(Area area, BlockId block) override;
  const std::byte* get_worker_block(Rank rank, BlockId block) override;
  void copy_worker_pages(Rank rank, PageSet pages) override;
  void discard_pages(Area area, PageSet pages) override;
  void free_blocks(BlockRange blocks) override;
  uint32_t get_discard_count(BlockId block) const override;
  PageMask get_pinned_pages(BlockId block) const override;
  void set_pinned_pages(BlockId block, PageMask pages) override;

  // `file` holds the view of the rank's new worker, at the offsets of the shared address space.
  void attach_worker(Rank rank, FileDescriptor file);
  void detach_worker(Rank rank) { worker_views_.erase(rank); }
  // Wakes the background threads for the diffs of the preceding calls.
  void start_background_diffs();
  // Applies the pending diffs on the calling thread, and waits for those of background threads.
  void finish_pending_diffs();
  int get_descriptor() const { return file_.get(); }
  SharedNodeState& get_node_state() const { return memory_.get_node_state(); }

 private:
  struct WorkerView {
    explicit WorkerView(FileDescriptor view_file) : file(std::move(view_file)) {}
    FileDescriptor file;
    ChunkedMapping mapping{{.chunk_count = kAddressSpaceSize / kChunkSize,
                            .protection = PROT_READ,
                            .descriptor = file.get()}};
  };
  struct WorkerPages {
    PageSet pages;
    std::shared_ptr<const std::byte> block;
  };
  using Change = std::variant<BlockDiff, WorkerPages>;
  struct PendingDiffs {
    std::vector<Change> diffs;
    bool is_being_applied = false;
  };

  void run_background_thread();
  // Applies the block's diffs unless another thread is doing so. Releases `lock` meanwhile.
  void drain_block(std::unique_lock<std::mutex>& lock, BlockId block);
  void finish_block(BlockId block);
  void queue_change(PageSet pages, Change change);
  void write_change(const Change& change);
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
  bool has_new_diffs_ = false;
  std::map<Rank, std::shared_ptr<WorkerView>> worker_views_;

  std::mutex mutex_;
  std::condition_variable work_available_;
  std::condition_variable block_finished_;
  std::unordered_map<BlockId, PendingDiffs> pending_;
  std::deque<BlockId> ready_blocks_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace tidemark
