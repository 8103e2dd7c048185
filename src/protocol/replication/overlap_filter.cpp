#include "protocol/replication/overlap_filter.h"

namespace tidemark {

void OverlapFilter::add_diff(const BlockDiff& diff, const DiffFootprint& footprint) {
  BlockWords& block = blocks_[diff.block];
  if (block.words.add_ranges({diff, footprint})) block.has_overlap = true;
  block.has_base |= footprint.has_base;
}

bool OverlapFilter::has_overlap(BlockId block) const {
  const auto entry = blocks_.find(block);
  return entry != blocks_.end() && entry->second.has_base && entry->second.has_overlap;
}

bool OverlapFilter::overlaps_diffs(const BlockDiff& diff, const DiffFootprint& footprint) const {
  const auto entry = blocks_.find(diff.block);
  return entry != blocks_.end() && entry->second.has_base &&
         entry->second.words.overlaps_ranges({diff, footprint});
}

}  // namespace tidemark
