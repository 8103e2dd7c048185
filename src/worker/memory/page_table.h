// What a worker knows about each page. Guarded by the worker's mutex.
#pragma once

#include <algorithm>
#include <array>

#include "common/chunked_mapping.h"
#include "common/pages.h"
#include "worker/memory/block_state.h"

namespace tidemark {

// An extent is the aligned group of blocks that one huge page covers.
inline constexpr size_t kBlocksPerExtent = kHugePageSize / kBlockSize;
inline constexpr size_t kPagesPerExtent = kHugePageSize / kPageSize;

// Pages [begin, end), numbered from the start of the shared address space.
struct PageRange {
  size_t begin = 0;
  size_t end = 0;

  size_t size() const { return end - begin; }
  bool contains_page(size_t page) const { return begin <= page && page < end; }
  // The ranges must overlap or touch.
  PageRange intersect_with(PageRange other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  PageRange extend_to(PageRange other) const {
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }
  PageMask get_mask(BlockId block) const {
    const size_t origin = size_t{to_index(block)} * kPagesPerBlock;
    const size_t first = std::clamp(begin, origin, origin + kPagesPerBlock);
    const size_t last = std::clamp(end, origin, origin + kPagesPerBlock);
    return get_page_range(first - origin, last - first);
  }
  // Calls visit(block, pages) in ascending order.
  template <class Visitor>
  void for_each_block(Visitor&& visit) const {
    if (begin == end) return;
    for (auto index = static_cast<uint32_t>(begin / kPagesPerBlock);
         size_t{index} * kPagesPerBlock < end; ++index) {
      visit(BlockId{index}, get_mask(BlockId{index}));
    }
  }
  // Calls visit(extent) for each whole extent that overlaps this range, in ascending order.
  template <class Visitor>
  void for_each_extent(Visitor&& visit) const {
    for (size_t page = begin - begin % kPagesPerExtent; page < end; page += kPagesPerExtent) {
      visit(PageRange{page, page + kPagesPerExtent});
    }
  }
};

constexpr BlockId to_block(size_t page) { return static_cast<BlockId>(page / kPagesPerBlock); }
constexpr PageMask to_page_bit(size_t page) { return get_page_bit(page % kPagesPerBlock); }
constexpr size_t to_page(BlockId block, unsigned index = 0) {
  return size_t{to_index(block)} * kPagesPerBlock + index;
}
// Calls visit(PageRange) for each maximal run of `pages`.
template <class Visitor>
void for_each_page_range(BlockId block, PageMask pages, Visitor&& visit) {
  for_each_run(pages, [&](unsigned first, unsigned count) {
    visit(PageRange{to_page(block, first), to_page(block, first) + count});
  });
}
// The aligned group of `page_count` pages that contains `page`.
constexpr PageRange get_aligned_range(size_t page, size_t page_count) {
  return {page - page % page_count, page - page % page_count + page_count};
}

constexpr BlockId get_first_extent_block(BlockId block) {
  return static_cast<BlockId>(to_index(block) / kBlocksPerExtent * kBlocksPerExtent);
}
constexpr unsigned count_runs(PageMask pages) { return count_pages(pages & ~(pages << 1)); }

// How the pages that a worker keeps are spread over one extent.
struct ExtentShape {
  size_t page_count = 0;
  size_t run_count = 0;

  // The rows of a tile or a column strip make their extents fragmented.
  bool is_fragmented() const { return run_count >= 3; }
};

// Any class may read the table. It is written only through OwnedStates.
class PageTable {
 public:
  const BlockState& operator[](BlockId block) const { return get_entry(block); }

  // Resets the entries of `blocks`, and frees their memory.
  void clear_blocks(BlockRange blocks) const {
    mapping_.release_range(to_index(blocks.begin) * sizeof(BlockState),
                           blocks.size() * sizeof(BlockState));
  }

  // The maximal range around `page`, within `bounds`, whose pages are all in `field`.
  PageRange find_run(size_t page, PageRange bounds, PageMask BlockState::*field) const {
    PageRange run{page, page};
    for (unsigned count = 1; count != 0 && run.end < bounds.end; run.end += count) {
      count = std::countr_one((*this)[to_block(run.end)].*field >> run.end % kPagesPerBlock);
    }
    for (unsigned count = 1; count != 0 && run.begin > bounds.begin; run.begin -= count) {
      const size_t last = run.begin - 1;
      count = std::countl_one((*this)[to_block(last)].*field << (~last % kPagesPerBlock));
    }
    return run.intersect_with(bounds);
  }

  ExtentShape measure_extent(PageRange extent) const {
    ExtentShape shape;
    PageMask previous_pages = 0;
    extent.for_each_block([&](BlockId block, PageMask) {
      const PageMask pages = (*this)[block].resident & ~(*this)[block].probed;
      shape.page_count += count_pages(pages);
      shape.run_count += count_runs(pages) - (pages & previous_pages >> (kPagesPerBlock - 1));
      previous_pages = pages;
    });
    return shape;
  }

 private:
  template <class Part>
  friend class OwnedStates;

  BlockState& get_entry(BlockId block) const {
    return reinterpret_cast<BlockState*>(
        mapping_.get_chunk(to_index(block) / kChunkEntryCount))[to_index(block) % kChunkEntryCount];
  }

  static constexpr size_t kChunkEntryCount = 4096;
  // The extra chunk lets every block have a successor.
  ChunkedMapping mapping_{
      {kBlockCount / kChunkEntryCount + 1, kChunkEntryCount * sizeof(BlockState)}};
};

// Write access to one part of every BlockState. Only the owner of that part can construct it.
template <class Part>
class OwnedStates {
 public:
  Part& operator[](BlockId block) const { return table_.get_entry(block); }

 private:
  friend typename Part::Owner;
  explicit OwnedStates(const PageTable& table) : table_(table) {}

  const PageTable& table_;
};

}  // namespace tidemark
