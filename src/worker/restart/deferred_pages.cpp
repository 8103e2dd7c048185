#include "worker/restart/deferred_pages.h"

namespace tidemark {

void DeferredPages::add_pages(PageRange run, const std::byte* source) {
  const BlockId block = to_block(run.begin);
  const PageMask pages = run.get_mask(block);
  remove_pages({block, pages});
  BlockSources& state = blocks_[block];
  state.absent_pages |= pages;
  for (size_t page = run.begin; page < run.end; ++page, source += kPageSize) {
    state.sources[page % kPagesPerBlock] = source;
  }
}

void DeferredPages::add_zero_pages(PageSet pages) {
  remove_pages(pages);
  BlockSources& state = blocks_[pages.block];
  state.absent_pages |= pages.pages;
  state.zero_pages |= pages.pages;
}

bool DeferredPages::reattach_pages(PageSet pages) {
  BlockSources& state = blocks_[pages.block];
  state.absent_pages |= pages.pages;
  bool has_sources = true;
  for_each_page(pages.pages,
                [&](unsigned index) { has_sources &= state.sources[index] != nullptr; });
  return has_sources;
}

void DeferredPages::remove_pages(PageSet pages) {
  const auto entry = blocks_.find(pages.block);
  if (entry == blocks_.end()) return;
  BlockSources& state = entry->second;
  copy_count_ -= count_pages(state.copied_pages & pages.pages);
  state.copied_pages &= ~pages.pages;
  state.absent_pages &= ~pages.pages;
  state.zero_pages &= ~pages.pages;
}

void DeferredPages::load_pages(PageSet pages) {
  const auto entry = blocks_.find(pages.block);
  if (entry == blocks_.end()) return;
  BlockSources& state = entry->second;
  const PageMask loaded_pages = state.absent_pages & pages.pages;
  if (loaded_pages == 0) return;
  for_each_run(loaded_pages & ~state.zero_pages, [&](unsigned first, unsigned count) {
    // One call copies the pages whose sources are adjacent.
    for (unsigned begin = first, end = first + 1; begin < first + count; ++end) {
      if (end < first + count && state.sources[end] == state.sources[end - 1] + kPageSize) continue;
      space_.fill_pages({to_page(pages.block, begin), to_page(pages.block, end)},
                        state.sources[begin]);
      begin = end;
    }
  });
  state.absent_pages &= ~loaded_pages;
  state.copied_pages |= loaded_pages;
  copy_count_ += count_pages(loaded_pages);
  if (!std::exchange(state.is_queued, true)) eviction_queue_.push_back(pages.block);
}

void DeferredPages::load_mutable_pages(PageSet pages) {
  load_pages(pages);
  remove_pages(pages);
}

void DeferredPages::evict_copies(size_t max_copy_count) {
  while (copy_count_ > max_copy_count) {
    const BlockId block = eviction_queue_.front();
    eviction_queue_.pop_front();
    BlockSources& state = blocks_[block];
    state.is_queued = false;
    const PageMask pages = std::exchange(state.copied_pages, 0);
    state.absent_pages |= pages;
    copy_count_ -= count_pages(pages);
    protection_.free_pages(std::array{PageSet{block, pages}});
  }
}

}  // namespace tidemark
