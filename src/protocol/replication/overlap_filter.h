#pragma once

#include <array>

#include "diff/block_diff.h"
#include "protocol/types/block_map.h"

namespace tidemark {

// Finds the blocks in which two diffs may overlap. The eight writers of a page of column strips
// never do, and without this filter each of their diffs would be compared with the others' sets.
class OverlapFilter {
 public:
  void add_diff(BlockId block, const DiffFootprint& footprint);
  // Returns false only if all diffs of `block` since clear_diffs() are disjoint.
  bool may_have_overlap(BlockId block) const {
    const auto entry = blocks_.find(block);
    return entry != blocks_.end() && entry->second.may_have_overlap;
  }
  void clear_diffs() { blocks_.clear(); }

 private:
  struct WordRange {
    uint16_t begin = 0;
    uint16_t end = 0;
  };
  struct BlockRanges {
    bool may_have_overlap = false;
    uint8_t range_count = 0;
    std::array<WordRange, 13> ranges;
  };

  static void add_range(BlockRanges& block, WordRange added);

  BlockMap<BlockRanges> blocks_;
};

}  // namespace tidemark
