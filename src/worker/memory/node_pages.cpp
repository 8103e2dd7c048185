#include "worker/memory/node_pages.h"

#include <thread>

#include "common/check.h"
#include "worker/memory/page_table.h"

namespace tidemark {
namespace {

// Calls visit(view index, node page) for each of `pages`.
template <class Visitor>
void for_each_node_page(const PageOrder& order, PageSet pages, Visitor&& visit) {
  for_each_page(pages.pages, [&](unsigned index) {
    visit(index, order.translate_page(pages.block, index, Numbering::node));
  });
}

void wait_for_block(const SharedBlockState& state) {
  constexpr unsigned kYieldCount = 64;
  for (unsigned attempt = 0; state.pending_diff_count != 0; ++attempt) {
    if (attempt < kYieldCount) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  }
}

}  // namespace

const std::byte* NodePages::get_page(Area area, BlockId block, unsigned index) const {
  const size_t page = orders_.translate_page(block, index, Numbering::node);
  return memory_.get_block(area, to_block(page)) + page % kPagesPerBlock * kPageSize;
}

PageMask NodePages::get_pinned_pages(PageSet pages) const {
  std::atomic_thread_fence(std::memory_order_acquire);
  const PageOrder* order = find_order(pages.block);
  if (order == nullptr) return memory_.get_pinned_pages(pages.block) & pages.pages;
  PageMask pinned_pages = 0;
  for_each_node_page(*order, pages, [&](unsigned index, size_t page) {
    if ((memory_.get_pinned_pages(to_block(page)) & to_page_bit(page)) != 0)
      pinned_pages |= get_page_bit(index);
  });
  return pinned_pages;
}

void NodePages::wait_for_pending_diffs(PageSet pages, const PageOrder* order) const {
  if (order == nullptr) return wait_for_block(memory_.get_block_state(pages.block));
  for_each_node_page(*order, pages, [&](unsigned, size_t page) {
    wait_for_block(memory_.get_block_state(to_block(page)));
  });
}

void NodePages::translate_sources(std::vector<PageSource>& sources) {
  discard_counts_.clear();
  for (const PageSource& source : sources) {
    if ((source.replica_pages | source.cache_pages) != 0 && find_order(source.block) != nullptr)
      discard_counts_.emplace_back(source.block, source.discard_count);
  }
  std::ranges::sort(discard_counts_);
  orders_.translate_items(sources, Numbering::view, &PageSource::replica_pages,
                          &PageSource::cache_pages, &PageSource::zero_pages,
                          &PageSource::pinned_pages);
}

bool NodePages::is_source_current(const PageSource& source, PageMask pages) const {
  std::atomic_thread_fence(std::memory_order_acquire);
  const PageOrder* order = find_order(source.block);
  if (order == nullptr)
    return memory_.get_block_state(source.block).discard_count == source.discard_count;
  bool is_current = true;
  for_each_node_page(*order, {source.block, pages}, [&](unsigned, size_t page) {
    const BlockId block = to_block(page);
    auto entry = std::ranges::lower_bound(discard_counts_, std::pair(block, uint32_t{0}));
    TIDEMARK_CHECK(entry != discard_counts_.end() && entry->first == block);
    // A reply may have several sources of one block.
    for (; entry != discard_counts_.end() && entry->first == block; ++entry)
      is_current &= memory_.get_block_state(block).discard_count == entry->second;
  });
  return is_current;
}

}  // namespace tidemark
