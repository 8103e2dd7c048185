// Divides one window into the parts that are opened, filled and packed as a whole.
#pragma once

#include "worker/tiles/window_layout.h"

namespace tidemark {

// The parts of a WindowLayout's lists in a range of the window.
struct WindowSlice {
  std::span<const ByteRun> tile_runs;
  std::span<const ByteRun> export_runs;
  std::span<const ByteRun> import_runs;
  std::span<const IndexRange> undeclared_bytes;
  // The size of the layout's earlier import runs.
  size_t halo_offset = 0;

  // Removes and returns the elements of each list up to the first that begins at or after
  // `window_offset`.
  WindowSlice take_before(size_t window_offset);
};

struct Chunk : WindowSlice {
  // The pages that have a cell of the tile or the halo. They count from the start of the window's
  // memory, and so include the shift.
  std::vector<PageRange> pages;

  // The aligned extents that have `pages`. No other chunk has a page of them.
  PageRange get_hull() const {
    return {get_aligned_range(pages.front().begin, kPagesPerExtent).begin,
            get_aligned_range(pages.back().end - 1, kPagesPerExtent).end};
  }
};

// Immutable. It depends only on the arguments, so a replay on another kernel has the same chunks.
class ChunkTable {
 public:
  // A chunk has at most this many ranges of pages.
  static constexpr size_t kMaxRangeCount = 128 + kPagesPerExtent / 2;

  // `layout` must outlive the table. `shift_page_count` is at most kMaxShiftPageCount.
  ChunkTable(const WindowLayout& layout, size_t shift_page_count);

  size_t size() const { return chunks_.size(); }
  const Chunk& operator[](size_t index) const { return chunks_[index]; }
  // Returns the index of the chunk that has the page of `window_offset` among its pages.
  std::optional<size_t> find_chunk(size_t window_offset) const;

 private:
  void distribute_pages(const IndexSet& window_pages);

  size_t shift_page_count_;
  std::vector<Chunk> chunks_;
};

}  // namespace tidemark
