#include "diff/word_set.h"

#include <gtest/gtest.h>

#include <set>

#include "diff/diff_test_support.h"

namespace tidemark::test {
namespace {

// Changes the bytes from `begin` to `end` of each of the first `page_count` pages.
BlockDiff encode_strip(size_t begin, size_t end, unsigned page_count) {
  Change change{Image(page_count * kPageSize), Image(page_count * kPageSize)};
  for (size_t page = 0; page < page_count; ++page)
    std::fill_n(&change.pages[page * kPageSize + begin], end - begin, std::byte{1});
  return encode_change(change, {Codec::masked});
}

TEST(DiffFootprint, HasGapsOnlyBetweenManyShortRecords) {
  EXPECT_TRUE(get_footprint(encode_strip(512, 1024, 3)).has_gaps);
  EXPECT_FALSE(get_footprint(encode_strip(512, 1024, 2)).has_gaps);
  EXPECT_FALSE(get_footprint(encode_strip(1, kPageSize, kPagesPerBlock)).has_gaps);
}

TEST(DiffFootprint, HasABaseUnlessAllRecordsAreMasked) {
  const Change change = create_numeric_change<double>([](size_t index) { return index; },
                                                      [](size_t, double twin) { return twin + 1; });
  EXPECT_FALSE(get_footprint(encode_change(change, {Codec::masked})).has_base);
  EXPECT_TRUE(get_footprint(encode_change(change, {Codec::smallest})).has_base);
}

TEST(WordSet, FindsExactlyTheCommonWordsOfStrips) {
  Random random(1);
  WordSet set;
  for (int round = 0; round < 300; ++round) {
    set.clear_words();
    std::set<size_t> words;
    for (int diff_index = 0; diff_index < 12; ++diff_index) {
      const size_t begin = random() % (kPageSize - 256);
      const size_t end = begin + 1 + random() % 256;
      // The footprint of two pages may cover the gap between them.
      const unsigned page_count = std::array<unsigned, 4>{1, 1, 3, kPagesPerBlock}[random() % 4];
      const BlockDiff diff = encode_strip(begin, end, page_count);
      const WordRanges ranges(diff, get_footprint(diff));
      const bool has_common_word = words.lower_bound(begin / 8) != words.lower_bound((end + 7) / 8);
      ASSERT_EQ(set.overlaps_ranges(ranges), has_common_word);
      ASSERT_EQ(set.add_ranges(ranges), has_common_word);
      for (size_t word = begin / 8; word < (end + 7) / 8; ++word) words.insert(word);
    }
  }
}

TEST(WordSet, TellsThePagesOfStripsApart) {
  constexpr PageMask kEvenPages = 0x5555555555555555;
  const BlockDiff strip = encode_strip(512, 1024, kPagesPerBlock);
  const auto get_ranges = [&](PageMask pages) {
    return WordRanges({strip.block, pages, strip.bytes}, get_footprint(strip));
  };
  WordSet set;
  set.add_ranges(get_ranges(kEvenPages));
  EXPECT_FALSE(set.overlaps_ranges(get_ranges(~kEvenPages)));
  for_each_page(kEvenPages, [&](unsigned index) {
    EXPECT_TRUE(set.overlaps_ranges(get_ranges(~kEvenPages | get_page_bit(index)))) << index;
  });
}

}  // namespace
}  // namespace tidemark::test
