#pragma once

#include "diff/word_set.h"
#include "protocol/types/block_map.h"

namespace tidemark {

// The words that some diffs cover, and the blocks in which two of them overlap. The many writers of
// column strips never do, and without this filter each diff would be compared with all their sets.
// It reports no overlap in a block while all its diffs are masked, as first writes are.
class OverlapFilter {
 public:
  void add_diff(const BlockDiff& diff, const DiffFootprint& footprint);
  // Whether two diffs of `block` since clear_diffs() have had a common word.
  bool has_overlap(BlockId block) const;
  // Whether one of those diffs has a word of `diff`.
  bool overlaps_diffs(const BlockDiff& diff, const DiffFootprint& footprint) const;
  void clear_diffs() { blocks_.clear(); }

 private:
  struct BlockWords {
    WordSet words;
    bool has_overlap = false;
    bool has_base = false;
  };

  BlockMap<BlockWords> blocks_;
};

}  // namespace tidemark
