// The diffs of the pages of one block.
//
// A page has one of three kinds of record. A *masked* record holds exactly the bytes that differ
// from the twin, and applies to any version of the page (I4). A *delta* record is smaller, and
// applies only to a page that equals the twin from which it was made. A *checked* record is
// almost as small. It depends only on the words that it changes, its *base*, and has their hash.
// On any page with that base it has the effect of the masked record.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "common/bytes.h"
#include "common/pages.h"
#include "diff/record_index.h"

namespace tidemark {

struct BlockDiff {
  BlockId block{};
  // The records that count: a subset of those in `bytes`. Clearing a bit supersedes a record.
  PageMask pages = 0;
  // The output of a BlockDiffWriter. May be empty if `pages` is 0.
  Bytes bytes;
  TIDEMARK_FIELDS(block, pages, bytes)
};

// Upper bound of BlockDiffWriter::finish().
inline constexpr size_t kMaxBlockDiffSize = kBlockSize + kBlockSize / 4;

enum class DeltaEffort {
  fastest,   // Compression with the least processor time, for links that outrun `smallest`.
  smallest,  // Fewest bytes.
};

// Encodes pages, in ascending index order, into `output`, which has kMaxBlockDiffSize bytes and
// any alignment. Does not allocate, is async-signal-safe, and uses less than 24 KiB of stack. If a
// twin changes during a call, the record is meaningless but stays within its bound.
// Otherwise the output depends only on the arguments' contents, on every processor.
class BlockDiffWriter {
 public:
  explicit BlockDiffWriter(std::span<std::byte> output);
  // Both add nothing if `page` equals `twin`.
  void add_masked(unsigned index, const std::byte* page, const std::byte* twin);
  void add_delta(unsigned index, const std::byte* page, const std::byte* twin, DeltaEffort effort);
  // Adds the masked record, and to `compact` the checked one if that has at most `size_percent` of
  // the masked one's size.
  void add_masked_and_checked(unsigned index, const std::byte* page, const std::byte* twin,
                              DeltaEffort effort, unsigned size_percent, BlockDiffWriter& compact);
  // The pages that have a record.
  PageMask get_pages() const;
  // Returns the number of bytes of `output` that hold the diff: 0 if there is no record.
  size_t finish();

 private:
  std::span<std::byte> output_;
  RecordIndexWriter index_;
};

// Checks the index of records, in time independent of their sizes. The functions below require it.
[[nodiscard]] bool is_well_formed(const BlockDiff& diff);

// The subset of diff.pages that has delta records.
PageMask get_delta_pages(const BlockDiff& diff);
// The subset of diff.pages that has checked records.
PageMask get_checked_pages(const BlockDiff& diff);
// The pages with checked records whose base differs in the kBlockSize bytes at `block`.
PageMask find_base_mismatches(const BlockDiff& diff, const std::byte* block);
// The pages of `waiting` whose delta or checked records may become invalid if `diff` is applied.
PageMask find_dependent_pages(const BlockDiff& waiting, const BlockDiff& diff);

// Two word-aligned ranges of a block that cover all bytes that a diff changes or depends on. By
// default they cover the whole block.
struct DiffFootprint {
  struct Range {
    uint32_t begin;
    uint32_t end;
  };
  std::array<Range, 2> ranges{Range{0, kBlockSize}};
  // The diff has more than two records, and they leave much of `ranges` to other writers. The rows
  // of a column strip do that if the rows of the grid are short, or if its pages are reordered.
  bool has_gaps = false;
  // The diff has a delta or a checked record.
  bool has_base = true;

  bool overlaps(const DiffFootprint& other) const {
    bool has_overlap = false;
    for (const Range& first : ranges) {
      for (const Range& second : other.ranges)
        has_overlap |= first.begin < second.end && second.begin < first.end;
    }
    return has_overlap;
  }
};
DiffFootprint get_footprint(const BlockDiff& diff);

// The ranges of `footprint`, which is that of `diff` or of a superset of its records. If it has
// gaps, they are instead the word-aligned ranges of the single records. Some may be empty.
class WordRanges {
 public:
  WordRanges(const BlockDiff& diff, const DiffFootprint& footprint);
  const DiffFootprint::Range* begin() const { return ranges_.data(); }
  const DiffFootprint::Range* end() const { return ranges_.data() + count_; }

 private:
  size_t count_ = 0;
  std::array<DiffFootprint::Range, kPagesPerBlock> ranges_;
};

// A loop over many small diffs calls these three for later ones. The last reads the records.
inline void prefetch_index(const BlockDiff& diff) {
  if (!diff.bytes.empty()) __builtin_prefetch(diff.bytes.data() + diff.bytes.size() - 1);
}
inline void prefetch_records(const BlockDiff& diff) {
  constexpr size_t kLineSize = 64;
  constexpr size_t kMaxSize = 16 * kLineSize;
  if (diff.bytes.size() > kMaxSize) return;
  for (size_t offset = 0; offset < diff.bytes.size(); offset += kLineSize) {
    __builtin_prefetch(diff.bytes.data() + offset);
  }
  prefetch_index(diff);
}
void prefetch_changed_bytes(const BlockDiff& diff, const std::byte* block);

// Encoded size of the record of page `index`, which is in diff.pages.
size_t get_record_size(const BlockDiff& diff, unsigned index);

// Applies the records of diff.pages to the kBlockSize bytes at `block`. Every store writes a byte's
// final value, so concurrent readers see only old and new bytes. Returns false at a malformed
// record, without any access outside `diff` and its pages. Does not verify bases.
[[nodiscard]] bool apply_diff(const BlockDiff& diff, std::byte* block);

// The records of `pages & diff.pages`, without the bytes of any other record. Shares diff.bytes
// if that omits nothing.
BlockDiff select_pages(const BlockDiff& diff, PageMask pages);

// The same, with the record of `preferred` for each page that has one in both.
BlockDiff select_pages(const BlockDiff& diff, PageMask pages, const BlockDiff& preferred);

// A copy of `diff` in which all records among `pages` are masked records. `twin_block` has
// their twins at their offsets in the block. A malformed record stays malformed.
BlockDiff convert_to_masked(const BlockDiff& diff, PageMask pages, const std::byte* twin_block);

// Brings a dirty page up to date. Wherever `incoming` differs from `twin`, stores its byte in
// `twin`, and also in `page` unless `page` differs from `twin` there. Stores to no other byte of
// `page`, so other threads may write those concurrently. Async-signal-safe.
void merge_page(const std::byte* incoming, std::byte* page, std::byte* twin);

}  // namespace tidemark
