#include "worker/paging/direct_writer.h"

#include <algorithm>

namespace tidemark {

size_t DirectWriter::get_page(const DirectWrite& write) const {
  return (write.address - context_.space.get_address(0)) / kPageSize;
}

// A readable page is valid, and a replay has its contents.
bool DirectWriter::make_readable(std::span<const PageSet> page_sets, PageRange bounds) {
  const auto is_readable = [&](PageSet set) {
    return (set.pages & ~context_.table[set.block].readable) == 0;
  };
  for (const auto& [block, pages] : page_sets) {
    for_each_page(pages, [&, block = block](unsigned index) {
      if (is_readable({block, get_page_bit(index)})) return;
      // Later writes probably follow, and a page that nobody has written costs no transfer.
      const PageRange rest{to_page(block, index), bounds.end};
      fetcher_.handle_read_fault(rest.begin, bounds, {&rest, 1});
    });
  }
  return std::ranges::all_of(page_sets, is_readable);
}

void DirectWriter::open_pages(PageSet pages) {
  const BlockState& state = context_.table[pages.block];
  pages.pages &= ~state.writable & ~state.unstaged;
  if (pages.pages == 0) return;
  tracker_.track_pages(pages.block, pages.pages);
  // These are not opened again while they are writable.
  if (const PageMask exclusive_pages = pages.pages & state.exclusive) {
    context_.protection.allow_writes(pages.block, exclusive_pages);
    context_.protection.apply_changes();
  }
  if (state.opened != kAllPages) return;
  const PageRange extent = get_aligned_range(to_page(pages.block), kPagesPerExtent);
  if (context_.protection.collapse_extent(extent, &BlockState::readable))
    context_.space.collapse_alias(extent);
}

bool DirectWriter::is_omittable(size_t page) const {
  const BlockState& state = context_.table[to_block(page)];
  return stager_.may_omit_diffs() && (state.pinned & to_page_bit(page)) != 0;
}

void DirectWriter::stream_earlier_extents(std::span<const DirectWrite> writes, PageRange bounds) {
  constexpr size_t kStreamedPageCount = 3 * kPagesPerExtent;
  const size_t page = get_page(writes.front());
  // Writes in another order would return to those extents.
  if (is_omittable(page) || !std::ranges::is_sorted(writes, {}, &DirectWrite::address)) return;
  const size_t end = std::max(get_aligned_range(page, kPagesPerExtent).begin, bounds.begin);
  stager_.stream_blocks({end - std::min(end - bounds.begin, kStreamedPageCount), end}, false, {});
}

bool DirectWriter::write_pages(std::span<DirectWrite> writes, PageRange bounds,
                               const StoreFunction& store) {
  std::vector<PageSet> page_sets;
  for (const DirectWrite& write : writes) {
    const size_t page = get_page(write);
    if (page_sets.empty() || page_sets.back().block != to_block(page))
      page_sets.push_back({to_block(page), 0});
    page_sets.back().pages |= to_page_bit(page);
  }
  for (const auto& [block, pages] : page_sets) {
    if (const auto entry = hashes_.find(block); entry != hashes_.end())
      entry->second.pages &= ~pages;
  }
  if (!make_readable(page_sets, bounds)) return false;
  for (const PageSet pages : page_sets) open_pages(pages);
  for (DirectWrite& write : writes) {
    const size_t page = get_page(write);
    write.target =
        context_.space.get_alias(page) + (write.address - context_.space.get_address(page));
    // An encoded page is hashed while it is in the cache anyway, and an exclusive one rarely.
    write.needs_hash = write.size == kPageSize && context_.recorder.is_logging_pages() &&
                       is_omittable(page) &&
                       (context_.table[to_block(page)].exclusive & to_page_bit(page)) == 0;
  }
  store(writes);
  for (const DirectWrite& write : writes) {
    if (!write.needs_hash) continue;
    const size_t page = get_page(write);
    HashedPages& hashed = hashes_[to_block(page)];
    hashed.pages |= to_page_bit(page);
    hashed.hashes[page % kPagesPerBlock] = write.hash;
  }
  stream_earlier_extents(writes, bounds);
  return true;
}

void DirectWriter::submit_hashes(BlockId block) const {
  const auto entry = hashes_.find(block);
  if (entry == hashes_.end()) return;
  const auto& [pages, hashes] = entry->second;
  context_.recorder.store_hashes({block, pages & context_.table[block].omitted}, hashes);
}

}  // namespace tidemark
