#include "protocol/replication/overlap_filter.h"

#include <span>

namespace tidemark {

void OverlapFilter::add_diff(BlockId block, const DiffFootprint& footprint) {
  constexpr uint32_t kWordSize = sizeof(uint64_t);
  static_assert(kBlockSize / kWordSize <= UINT16_MAX);
  BlockRanges& ranges = blocks_[block];
  for (const auto [begin, end] : footprint.ranges) {
    if (begin == end) continue;
    add_range(ranges,
              {static_cast<uint16_t>(begin / kWordSize), static_cast<uint16_t>(end / kWordSize)});
  }
}

void OverlapFilter::add_range(BlockRanges& block, WordRange added) {
  WordRange* adjacent = nullptr;
  for (WordRange& range : std::span(block.ranges).first(block.range_count)) {
    block.may_have_overlap |= range.begin < added.end && added.begin < range.end;
    if (range.end == added.begin || added.end == range.begin) adjacent = &range;
  }
  if (adjacent != nullptr) {
    *adjacent = {std::min(adjacent->begin, added.begin), std::max(adjacent->end, added.end)};
  } else if (block.range_count < block.ranges.size()) {
    block.ranges[block.range_count++] = added;
  } else {
    block.may_have_overlap = true;
  }
}

}  // namespace tidemark
