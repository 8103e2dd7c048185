#include "protocol/replication/overlap_filter.h"

#include <span>

namespace tidemark {
namespace {

// Calls visit(element_index, bits) for the bits from `begin` to `end` of a bitmap.
template <class Visitor>
void for_each_element(unsigned begin, unsigned end, Visitor&& visit) {
  for (unsigned count = 0; begin < end; begin += count) {
    count = std::min(end - begin, 64 - begin % 64);
    visit(begin / 64, get_page_range(begin % 64, count));
  }
}

}  // namespace

OverlapFilter::WordRange OverlapFilter::to_words(DiffFootprint::Range bytes) {
  static_assert(kWordCount <= UINT16_MAX);
  // The record of a malformed diff may name bytes beyond its page.
  const auto to_word = [](uint32_t offset) {
    return static_cast<uint16_t>(std::min(offset / sizeof(uint64_t), kWordCount));
  };
  return {to_word(bytes.begin), to_word(bytes.end)};
}

bool OverlapFilter::BlockWords::overlaps_range(WordRange other) const {
  bool has_common_word = false;
  if (bitmap) {
    for_each_element(other.begin, other.end, [&](unsigned index, uint64_t bits) {
      has_common_word |= ((*bitmap)[index] & bits) != 0;
    });
  }
  for (const WordRange range : std::span(ranges).first(range_count)) {
    has_common_word |= range.begin < other.end && other.begin < range.end;
  }
  return has_common_word;
}

void OverlapFilter::BlockWords::add_range(WordRange added) {
  if (added.begin >= added.end) return;
  has_overlap |= overlaps_range(added);
  for (WordRange& range : std::span(ranges).first(range_count)) {
    if (range.end != added.begin && added.end != range.begin) continue;
    range = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
    return;
  }
  if (range_count < ranges.size()) {
    ranges[range_count++] = added;
    return;
  }
  if (!bitmap) bitmap = std::make_unique<Bitmap>();
  for_each_element(added.begin, added.end,
                   [&](unsigned index, uint64_t bits) { (*bitmap)[index] |= bits; });
}

void OverlapFilter::add_diff(BlockId block, const DiffFootprint& footprint) {
  BlockWords& words = blocks_[block];
  for (const DiffFootprint::Range range : footprint.ranges) words.add_range(to_words(range));
}

bool OverlapFilter::has_overlap(BlockId block) const {
  const auto entry = blocks_.find(block);
  return entry != blocks_.end() && entry->second.has_overlap;
}

bool OverlapFilter::overlaps_diffs(BlockId block, const DiffFootprint& footprint) const {
  const auto entry = blocks_.find(block);
  return entry != blocks_.end() && std::ranges::any_of(footprint.ranges, [&](const auto range) {
           return entry->second.overlaps_range(to_words(range));
         });
}

}  // namespace tidemark
