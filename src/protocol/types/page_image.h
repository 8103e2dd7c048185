#pragma once

#include "diff/block_diff.h"
#include "protocol/types/page_store.h"

namespace tidemark {

// Whole pages in transit, encoded as deltas from a zero page. A page without a record is zero.
struct PageImage {
  PageMask pages = 0;
  BlockDiff contents;
  PageSet get_page_set() const { return {contents.block, pages}; }
  TIDEMARK_FIELDS(pages, contents)
};

void copy_pages(std::byte* target_block, const std::byte* source_block, PageMask pages);

// kMaxBlockDiffSize bytes of the calling thread, for use within one function.
std::span<std::byte> get_scratch_buffer();

// Encodes `pages` of the kBlockSize bytes at `block`.
PageImage encode_image(PageSet pages, const std::byte* block);

// Reads `stored_pages & pages.pages` from `area`, and takes the other pages to be zero.
PageImage read_image(PageStore& store, Area area, PageSet pages, PageMask stored_pages);

// Overwrites `pages & image.pages`. Concurrent readers see only old and new bytes.
void write_image(PageStore& store, Area area, const PageImage& image, PageMask pages);

// Applies `diffs` in order to the kBlockSize bytes at `block`. Concurrent readers see only the old
// and the final bytes of `buffered_pages`. Returns the pages that lacked the base of a checked
// record, and have from then on taken only masked ones.
[[nodiscard]] PageMask apply_diffs(std::span<const BlockDiff> diffs, std::byte* block,
                                   PageMask buffered_pages);

// Saves the pinned pages among `pages` in Area::twin, and then unpins them.
void unpin_pages(PageStore& store, PageSet pages);

}  // namespace tidemark
