#pragma once

#include <array>
#include <memory>

#include "diff/block_diff.h"

namespace tidemark {

// A set of the 8-byte words of one block.
class WordSet {
 public:
  // Returns whether the set had a word of `ranges` already.
  bool add_ranges(const WordRanges& ranges);
  bool overlaps_ranges(const WordRanges& ranges) const;
  // Keeps the memory.
  void clear_words();

 private:
  static constexpr size_t kWordCount = kBlockSize / sizeof(uint64_t);
  struct WordRange {
    uint16_t begin = 0;
    uint16_t end = 0;
  };
  using Bitmap = std::array<uint64_t, kWordCount / 64>;

  static WordRange to_words(DiffFootprint::Range bytes);
  bool overlaps_range(WordRange other) const;
  // Returns false, and changes nothing, if `ranges_` has no room for `added`.
  bool add_listed_range(WordRange added);
  // Returns whether one of its bits was set already.
  bool set_bits(WordRange added);

  // The few ranges of a page's writers fit into a cache line. With more, all move to the bitmap.
  bool uses_bitmap_ = false;
  uint8_t range_count_ = 0;
  std::array<WordRange, 9> ranges_;
  std::unique_ptr<Bitmap> bitmap_;
};

}  // namespace tidemark
