#include "node/pages/deferred_copies.h"

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

// Memory that had to be allocated again is kept for this many times as long, up to the maximum.
constexpr uint32_t kFreeingBackoffFactor = 8;
constexpr uint32_t kMaxFreeingCommitCount = 1024;

}  // namespace

DeferredCopies::Decision DeferredCopies::record_commit(
    const std::shared_ptr<const WorkerView>& view, PageSet pages) {
  const BeforeImageRecord* record = view->find_record(pages.block);
  const PageMask preserved_pages = record != nullptr ? pages.pages & record->preserved_pages : 0;
  if (preserved_pages == 0) return discard_pages(pages), Decision{pages.pages};
  Block& block = blocks_[pages.block];
  // A block that others read after each commit is better copied in the background.
  if (std::exchange(block.was_accessed, false) || (block.view != nullptr && block.view != view))
    return discard_pages(pages), Decision{pages.pages};
  const Decision decision{pages.pages & ~preserved_pages};
  discard_pages({pages.block, decision.copied_pages});
  block.view = view;
  block.deferred_pages |= preserved_pages;
  // Without before-images to remove, the worker's next ones have the same removal count.
  block.outdated_images = {preserved_pages & record->saved_pages, record->removal_count};
  block.commit_count = std::min(block.commit_count + 1, kMaxFreeingCommitCount);
  if (block.commit_count < block.freeing_commit_count) return decision;
  return {decision.copied_pages,
          block.deferred_pages & ~std::exchange(block.freed_pages, block.deferred_pages)};
}

std::optional<WorkerPages> DeferredCopies::take_copy(BlockId block_id) {
  const auto entry = blocks_.find(block_id);
  if (entry == blocks_.end()) return std::nullopt;
  Block& block = entry->second;
  block.was_accessed = true;
  block.commit_count = 0;
  if (block.deferred_pages == 0) return std::nullopt;
  if (std::exchange(block.freed_pages, 0) != 0) {
    block.freeing_commit_count =
        std::min(block.freeing_commit_count * kFreeingBackoffFactor, kMaxFreeingCommitCount);
  }
  return WorkerPages{{block_id, std::exchange(block.deferred_pages, 0)},
                     std::exchange(block.view, nullptr),
                     block.outdated_images};
}

std::optional<WorkerPages> DeferredCopies::find_copy(BlockId block_id) const {
  const auto entry = blocks_.find(block_id);
  if (entry == blocks_.end() || entry->second.deferred_pages == 0) return std::nullopt;
  const Block& block = entry->second;
  return WorkerPages{{block_id, block.deferred_pages}, block.view, block.outdated_images};
}

std::vector<BlockId> DeferredCopies::list_blocks(const WorkerView& view) const {
  std::vector<BlockId> block_ids;
  for (const auto& [block_id, block] : blocks_) {
    if (block.view.get() == &view) block_ids.push_back(block_id);
  }
  return block_ids;
}

void DeferredCopies::discard_pages(PageSet pages) {
  const auto entry = blocks_.find(pages.block);
  if (entry == blocks_.end()) return;
  Block& block = entry->second;
  block.freed_pages &= ~pages.pages;
  if ((block.deferred_pages &= ~pages.pages) == 0) block.view = nullptr;
}

void DeferredCopies::remove_blocks(BlockRange blocks) {
  blocks_.erase(blocks_.lower_bound(blocks.begin), blocks_.lower_bound(blocks.end));
}

}  // namespace tidemark
