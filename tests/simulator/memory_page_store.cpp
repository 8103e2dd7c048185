#include "simulator/memory_page_store.h"

#include <algorithm>

#include "common/check.h"

namespace tidemark::simulator {

void MemoryPageStore::apply_diff(const BlockDiff& diff) {
  TIDEMARK_CHECK(is_well_formed(diff));
  finish_deferred_copies(diff.block);
  blocks_[diff.block].background_diffs.emplace_back(
      [diff](std::byte* replica) { TIDEMARK_CHECK(tidemark::apply_diff(diff, replica)); });
}

const std::byte* MemoryPageStore::get_worker_block(Rank rank, BlockId block) {
  worker_block_.resize(kBlockSize);
  for (unsigned index = 0; index < kPagesPerBlock; ++index) {
    const std::byte* page = worker_views_.at(rank)(block, index);
    if (page != nullptr) std::memcpy(&worker_block_[index * kPageSize], page, kPageSize);
  }
  return worker_block_.data();
}

void MemoryPageStore::copy_worker_pages(Rank rank, PageSet pages) {
  const uint64_t variant = ++copy_count_ % 3;
  const bool is_deferred = variant != 0;
  if (variant == 1) discard_pages(Area::replica, pages);
  for_each_page(pages.pages, [&](unsigned index) {
    auto& deferred_pages = blocks_[pages.block].deferred_pages;
    deferred_pages.erase(index);
    if (!is_deferred) return;
    const std::byte* page = worker_views_.at(rank)(pages.block, index);
    TIDEMARK_CHECK(page != nullptr);
    deferred_pages[index] = Bytes::copy_from({page, kPageSize});
  });
  if (is_deferred) return;
  blocks_[pages.block].background_diffs.emplace_back(
      [read_page = worker_views_.at(rank), pages](std::byte* replica) {
        for_each_page(pages.pages, [&](unsigned index) {
          const std::byte* page = read_page(pages.block, index);
          TIDEMARK_CHECK(page != nullptr);
          std::memcpy(replica + index * kPageSize, page, kPageSize);
        });
      });
}

const std::byte* MemoryPageStore::find_deferred_page(BlockId block, unsigned page_index) {
  const auto entry = blocks_.find(block);
  if (entry == blocks_.end() || !entry->second.deferred_pages.contains(page_index)) return nullptr;
  return entry->second.deferred_pages.at(page_index).data();
}

void MemoryPageStore::finish_deferred_copies(BlockId block) {
  for (const auto& [index, contents] : std::exchange(blocks_[block].deferred_pages, {})) {
    loop_.count_branch("store: deferred copy");
    finish_background_diffs(block);
    std::memcpy(get_image(Area::replica, block) + index * kPageSize, contents.data(), kPageSize);
  }
}

std::byte* MemoryPageStore::get_block(Area area, BlockId block) {
  if (area == Area::replica) finish_deferred_copies(block);
  finish_background_diffs(block);
  return get_image(area, block);
}

void MemoryPageStore::discard_pages(Area area, PageSet pages) {
  finish_background_diffs(pages.block);
  Block& state = blocks_[pages.block];
  ++state.discard_count;
  if (area == Area::replica)
    for_each_page(pages.pages, [&](unsigned index) { state.deferred_pages.erase(index); });
  auto& image = state.images[static_cast<size_t>(area)];
  if (image == nullptr) return;
  for_each_run(pages.pages, [&](unsigned first, unsigned count) {
    std::memset(image.get() + first * kPageSize, 0, count * kPageSize);
  });
}

void MemoryPageStore::free_blocks(BlockRange blocks) {
  blocks_.erase(blocks_.lower_bound(blocks.begin), blocks_.lower_bound(blocks.end));
}

uint32_t MemoryPageStore::get_discard_count(BlockId block) const {
  const auto entry = blocks_.find(block);
  return entry == blocks_.end() ? 0 : entry->second.discard_count;
}

PageMask MemoryPageStore::get_pinned_pages(BlockId block) const {
  const auto entry = blocks_.find(block);
  return entry == blocks_.end() ? 0 : entry->second.pinned_pages;
}

void MemoryPageStore::set_pinned_pages(BlockId block, PageMask pages) {
  blocks_[block].pinned_pages = pages;
}

const std::byte* MemoryPageStore::get_mapped_page(Area area, BlockId block, unsigned page_index) {
  return get_image(area, block) + page_index * kPageSize;
}

void MemoryPageStore::finish_background_diffs(BlockId block) {
  for (const auto& apply : std::exchange(blocks_[block].background_diffs, {})) {
    apply(get_image(Area::replica, block));
  }
}

void MemoryPageStore::advance_background_diffs() {
  if (!blocks_.empty()) finish_background_diffs(loop_.get_random().draw_element(blocks_).first);
}

std::vector<BlockId> MemoryPageStore::list_blocks() const {
  std::vector<BlockId> blocks;
  blocks.reserve(blocks_.size());
  for (const auto& entry : blocks_) blocks.push_back(entry.first);
  return blocks;
}

bool MemoryPageStore::has_contents(BlockId block) {
  static const std::vector<std::byte> zeros(kBlockSize);
  finish_deferred_copies(block);
  finish_background_diffs(block);
  const Block& state = blocks_.at(block);
  return state.pinned_pages != 0 ||
         std::any_of(state.images.begin(), state.images.end(), [](const auto& image) {
           return image != nullptr && std::memcmp(image.get(), zeros.data(), kBlockSize) != 0;
         });
}

std::byte* MemoryPageStore::get_image(Area area, BlockId block) {
  auto& image = blocks_[block].images[static_cast<size_t>(area)];
  if (image == nullptr) image.reset(static_cast<std::byte*>(std::calloc(kBlockSize, 1)));
  if (image == nullptr) throw std::bad_alloc();
  return image.get();
}

}  // namespace tidemark::simulator
