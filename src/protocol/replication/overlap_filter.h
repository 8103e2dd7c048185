#pragma once

#include <array>
#include <memory>

#include "diff/block_diff.h"
#include "protocol/types/block_map.h"

namespace tidemark {

// The words that some diffs cover, and the blocks in which two of them overlap. The many writers of
// column strips never do, and without this filter each diff would be compared with all their sets.
class OverlapFilter {
 public:
  void add_diff(BlockId block, const DiffFootprint& footprint);
  // Whether two diffs of `block` since clear_diffs() have had a common word.
  bool has_overlap(BlockId block) const;
  // Whether one of those diffs has a word of `footprint`.
  bool overlaps_diffs(BlockId block, const DiffFootprint& footprint) const;
  void clear_diffs() { blocks_.clear(); }

 private:
  static constexpr size_t kWordCount = kBlockSize / sizeof(uint64_t);
  struct WordRange {
    uint16_t begin = 0;
    uint16_t end = 0;
  };
  using Bitmap = std::array<uint64_t, kWordCount / 64>;

  // The few ranges of a page's writers fit into a cache line. Further ones go into a bitmap.
  struct BlockWords {
    bool has_overlap = false;
    uint8_t range_count = 0;
    std::array<WordRange, 9> ranges;
    std::unique_ptr<Bitmap> bitmap;

    bool overlaps_range(WordRange other) const;
    void add_range(WordRange added);
  };

  static WordRange to_words(DiffFootprint::Range bytes);

  BlockMap<BlockWords> blocks_;
};

}  // namespace tidemark
