#pragma once

#include <array>
#include <cstdlib>
#include <map>
#include <memory>
#include <vector>

#include "protocol/types/page_store.h"
#include "simulator/event_loop.h"

namespace tidemark::simulator {

// Postpones every diff until something waits for its block, as slow background threads would.
// Defers two of three copies of a worker's pages, as if the worker preserved them.
class MemoryPageStore final : public PageStore {
 public:
  explicit MemoryPageStore(EventLoop& loop) : loop_(loop) {}

  void apply_diff(const BlockDiff& diff) override;
  std::byte* get_block(Area area, BlockId block) override;
  const std::byte* get_worker_block(Rank rank, BlockId block) override;
  void copy_worker_pages(Rank rank, PageSet pages) override;
  void discard_pages(Area area, PageSet pages) override;
  void free_blocks(BlockRange blocks) override;
  uint32_t get_discard_count(BlockId block) const override;
  PageMask get_pinned_pages(BlockId block) const override;
  void set_pinned_pages(BlockId block, PageMask pages) override;

  // Returns a page of a worker's view, or null if the view lacks it.
  using PageReader = std::function<const std::byte*(BlockId block, unsigned page_index)>;
  void attach_worker(Rank rank, PageReader read_page) {
    worker_views_[rank] = std::move(read_page);
  }
  // What a worker reads from the shared mapping, without waiting for background diffs.
  const std::byte* get_mapped_page(Area area, BlockId block, unsigned page_index);
  // The committed contents of a page whose copy is deferred, or else null. The worker must keep
  // them.
  const std::byte* find_deferred_page(BlockId block, unsigned page_index);
  void finish_background_diffs(BlockId block);
  // Finishes the diffs of one random block.
  void advance_background_diffs();
  std::vector<BlockId> list_blocks() const;
  // Whether the block has a pin, or a non-zero byte in any area.
  bool has_contents(BlockId block);

 private:
  struct ImageDeleter {
    void operator()(std::byte* image) const { std::free(image); }
  };
  struct Block {
    // Indexed by Area. Allocated on first use, with calloc(), which touches no fresh page.
    std::array<std::unique_ptr<std::byte, ImageDeleter>, 3> images;
    std::vector<std::function<void(std::byte* replica)>> background_diffs;
    // By page index.
    std::map<unsigned, Bytes> deferred_pages;
    PageMask pinned_pages = 0;
    uint32_t discard_count = 0;
  };

  std::byte* get_image(Area area, BlockId block);
  void finish_deferred_copies(BlockId block);

  EventLoop& loop_;
  std::map<BlockId, Block> blocks_;
  std::map<Rank, PageReader> worker_views_;
  std::vector<std::byte> worker_block_;
  uint64_t copy_count_ = 0;
};

}  // namespace tidemark::simulator
