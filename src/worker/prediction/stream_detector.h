// Recognizes interleaved sequential access streams from the pages at which they fault.
#pragma once

#include <span>

#include "worker/memory/page_table.h"

namespace tidemark {

// An access that skips more pages than this is not followed.
inline constexpr size_t kMaxStridePageCount = 64 * kPagesPerBlock;
inline constexpr size_t kMaxSparseWindowBlockCount = 3072;

// Returns the blocks, from that of `page` in the given direction and within `bounds`, that have
// `page_count` of the pages select_pages(block). The window extends to the next block that has
// more.
template <class Selector>
PageRange find_sparse_window(size_t page, bool is_descending, size_t page_count, PageRange bounds,
                             const Selector& select_pages) {
  PageRange window = get_aligned_range(page, kPagesPerBlock);
  size_t selected_count = count_pages(select_pages(to_block(page)));
  for (size_t gap = 0;
       gap < kMaxStridePageCount && window.size() < kMaxSparseWindowBlockCount * kPagesPerBlock;) {
    const size_t next_page = is_descending ? window.begin - 1 : window.end;
    if (!bounds.contains_page(next_page)) break;
    const PageMask pages = select_pages(to_block(next_page));
    if (pages != 0 && selected_count >= page_count) break;
    selected_count += count_pages(pages);
    gap = pages == 0 ? gap + kPagesPerBlock : 0;
    window = window.extend_to(get_aligned_range(next_page, kPagesPerBlock));
  }
  return window.intersect_with(bounds);
}

struct AccessStream {
  // The pages that the stream's latest fault made accessible.
  PageRange span;
  // The pages that it covered before the current fault; 0 for a new stream.
  size_t length = 0;
  // The pages that its faults have fetched or opened, if its user counts them.
  size_t served_page_count = 0;
  // Its length at the farthest page that the worker held before it, if its user looks for those.
  size_t held_length = 0;
  // The pages of its first fault and of its latest one.
  size_t first_page = 0;
  size_t last_page = 0;
  bool is_descending = false;
  // Its user sets this, and StreamDetector::record_grant() clears it.
  bool has_faulted_since_grant = false;
  uint64_t last_use = 0;

  // Up to `page_count` >= 1 pages from `page` in the stream's direction, and a much shorter gap
  // since `span`. A long window ends at an extent boundary, so that later windows cover whole huge
  // pages.
  PageRange get_window(size_t page, size_t page_count, PageRange region) const;
};

class StreamDetector {
 public:
  // A stream may skip a quarter of its length, up to `max_gap` pages. A long one may always skip a
  // few.
  explicit StreamDetector(size_t max_gap) : max_gap_(max_gap) {}

  // The stream that a fault at `page` continues, or else a new one in place of the least recently
  // used. The caller then sets its span. Any stream may skip `hole_page_count` pages.
  AccessStream& find_stream(size_t page, size_t hole_page_count = 0);
  void record_grant() {
    for (AccessStream& stream : streams_) stream.has_faulted_since_grant = false;
  }
  // Unused entries have an empty span.
  std::span<const AccessStream> get_streams() const { return streams_; }

 private:
  size_t max_gap_;
  // detect_stride() needs four entries for each of the arrays that a loop interleaves.
  std::array<AccessStream, 128> streams_{};
  uint64_t fault_count_ = 0;
};

}  // namespace tidemark
