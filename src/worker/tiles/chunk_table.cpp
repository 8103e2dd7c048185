#include "worker/tiles/chunk_table.h"

#include <algorithm>

namespace tidemark {
namespace {

// A chunk ends with the extent in which it reaches one of these counts.
constexpr size_t kTargetPageCount = kPagesPerExtent / 2;
constexpr size_t kTargetRangeCount = ChunkTable::kMaxRangeCount - kPagesPerExtent / 2;

template <class Element>
std::span<const Element> take_prefix(std::span<const Element>& elements, size_t end_offset,
                                     size_t Element::*offset) {
  // The caller reads the prefix anyway, whereas a binary search would miss the cache.
  size_t count = 0;
  while (count < elements.size() && elements[count].*offset < end_offset) ++count;
  return std::exchange(elements, elements.subspan(count)).first(count);
}

}  // namespace

WindowSlice WindowSlice::take_before(size_t window_offset) {
  const WindowSlice prefix{take_prefix(tile_runs, window_offset, &ByteRun::window_offset),
                           take_prefix(export_runs, window_offset, &ByteRun::window_offset),
                           take_prefix(import_runs, window_offset, &ByteRun::window_offset),
                           take_prefix(undeclared_bytes, window_offset, &IndexRange::begin),
                           halo_offset};
  for (const ByteRun& run : prefix.import_runs) halo_offset += run.size;
  return prefix;
}

ChunkTable::ChunkTable(const WindowLayout& layout, size_t shift_page_count)
    : shift_page_count_(shift_page_count) {
  distribute_pages(layout.get_pages());
  WindowSlice rest{layout.get_tile_runs(), layout.get_export_runs(), layout.get_import_runs(),
                   layout.get_undeclared_bytes()};
  for (Chunk& chunk : chunks_) {
    static_cast<WindowSlice&>(chunk) =
        rest.take_before((chunk.get_hull().end - shift_page_count) * kPageSize);
  }
}

void ChunkTable::distribute_pages(const IndexSet& window_pages) {
  size_t page_count = 0;
  for (const IndexRange& range : window_pages) {
    PageRange pages{range.begin + shift_page_count_, range.end + shift_page_count_};
    while (pages.size() != 0) {
      if (chunks_.empty() ||
          (pages.begin >= chunks_.back().get_hull().end &&
           (page_count >= kTargetPageCount || chunks_.back().pages.size() >= kTargetRangeCount))) {
        chunks_.emplace_back();
        page_count = 0;
      }
      std::vector<PageRange>& ranges = chunks_.back().pages;
      if (ranges.empty() || ranges.back().end != pages.begin) ranges.push_back({pages.begin});
      ranges.back().end = std::min(pages.end, get_aligned_range(pages.begin, kPagesPerExtent).end);
      page_count += ranges.back().end - pages.begin;
      pages.begin = ranges.back().end;
    }
  }
}

std::optional<size_t> ChunkTable::find_chunk(size_t window_offset) const {
  const size_t page = window_offset / kPageSize + shift_page_count_;
  const auto chunk = std::ranges::upper_bound(
      chunks_, page, {}, [](const Chunk& candidate) { return candidate.get_hull().end; });
  if (chunk == chunks_.end()) return std::nullopt;
  const auto range = std::ranges::upper_bound(chunk->pages, page, {}, &PageRange::end);
  if (range == chunk->pages.end() || !range->contains_page(page)) return std::nullopt;
  return chunk - chunks_.begin();
}

}  // namespace tidemark
