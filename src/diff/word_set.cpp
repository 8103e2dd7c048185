#include "diff/word_set.h"

#include <algorithm>
#include <span>
#include <utility>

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

WordSet::WordRange WordSet::to_words(DiffFootprint::Range bytes) {
  static_assert(kWordCount <= UINT16_MAX);
  // The record of a malformed diff may name bytes beyond its page.
  const auto to_word = [](uint32_t offset) {
    return static_cast<uint16_t>(std::min(offset / sizeof(uint64_t), kWordCount));
  };
  return {to_word(bytes.begin), to_word(bytes.end)};
}

bool WordSet::overlaps_range(WordRange other) const {
  if (other.begin >= other.end) return false;
  bool has_common_word = false;
  if (uses_bitmap_) {
    for_each_element(other.begin, other.end, [&](unsigned index, uint64_t bits) {
      has_common_word |= ((*bitmap_)[index] & bits) != 0;
    });
  }
  for (const WordRange range : std::span(ranges_).first(range_count_)) {
    has_common_word |= range.begin < other.end && other.begin < range.end;
  }
  return has_common_word;
}

bool WordSet::add_listed_range(WordRange added) {
  for (WordRange& range : std::span(ranges_).first(range_count_)) {
    if (range.end != added.begin && added.end != range.begin) continue;
    range = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
    return true;
  }
  if (range_count_ == ranges_.size()) return false;
  ranges_[range_count_++] = added;
  return true;
}

bool WordSet::set_bits(WordRange added) {
  uint64_t common_bits = 0;
  for_each_element(added.begin, added.end, [&](unsigned index, uint64_t bits) {
    common_bits |= (*bitmap_)[index] & bits;
    (*bitmap_)[index] |= bits;
  });
  return common_bits != 0;
}

bool WordSet::add_ranges(const WordRanges& ranges) {
  bool has_common_word = false;
  for (const DiffFootprint::Range bytes : ranges) {
    const WordRange added = to_words(bytes);
    if (added.begin >= added.end) continue;
    if (!uses_bitmap_) {
      has_common_word |= overlaps_range(added);
      if (add_listed_range(added)) continue;
      if (!bitmap_) bitmap_ = std::make_unique<Bitmap>();
      uses_bitmap_ = true;
      for (const WordRange range : ranges_) set_bits(range);
      range_count_ = 0;
    }
    has_common_word |= set_bits(added);
  }
  return has_common_word;
}

bool WordSet::overlaps_ranges(const WordRanges& ranges) const {
  return std::ranges::any_of(
      ranges, [this](DiffFootprint::Range bytes) { return overlaps_range(to_words(bytes)); });
}

void WordSet::clear_words() {
  if (std::exchange(uses_bitmap_, false)) bitmap_->fill(0);
  range_count_ = 0;
}

}  // namespace tidemark
