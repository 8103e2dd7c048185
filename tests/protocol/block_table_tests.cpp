// The tables that the protocol keeps for each block, against simple models.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/replication/overlap_filter.h"
#include "protocol/types/page_values.h"
#include "simulator/random.h"

namespace tidemark {
namespace {

using simulator::Random;

TEST(BlockMap, EqualsAMapAfterRandomChanges) {
  Random random(1);
  BlockMap<uint64_t> table;
  std::map<BlockId, uint64_t> model;
  for (uint64_t step = 0; step < 5000; ++step) {
    const BlockId block{static_cast<uint32_t>(random.draw_below(20) * 31)};
    if (random.draw_chance(50)) {
      table[block] += step;
      model[block] += step;
    } else {
      table.erase(block);
      model.erase(block);
    }
    ASSERT_EQ(table.size(), model.size());
    const auto& constant = table;
    const BlockId first{static_cast<uint32_t>(random.draw_below(700))};
    ASSERT_TRUE(std::equal(constant.lower_bound(first), constant.end(), model.lower_bound(first),
                           model.end()));
  }
}

TEST(PageValues, KeepsItsValuesWhileItGrows) {
  PageValues<unsigned> values;
  std::array<unsigned, kPagesPerBlock> model{};
  for (unsigned step = 1; step <= kPagesPerBlock; ++step) {
    const unsigned changed_index = step * 37 % kPagesPerBlock;
    values[changed_index] = model[changed_index] = step;
    for (unsigned index = 0; index < kPagesPerBlock; ++index) {
      ASSERT_EQ(values.get_value(index), model[index]);
    }
  }
}

TEST(OverlapFilter, FindsExactlyTheCommonWords) {
  Random random(2);
  for (int round = 0; round < 200; ++round) {
    OverlapFilter filter;
    std::set<uint32_t> words;
    bool has_overlap = false;
    for (int diff_index = 0; diff_index < 40; ++diff_index) {
      const auto begin = static_cast<uint32_t>(10 * random.draw_below(round % 2 == 0 ? 50 : 3000));
      const auto end = static_cast<uint32_t>(begin + random.draw_one_of({1, 10, 10, 100}));
      const DiffFootprint footprint{{DiffFootprint::Range{8 * begin, 8 * end}}};
      const bool is_overlapping = words.lower_bound(begin) != words.lower_bound(end);
      ASSERT_EQ(filter.overlaps_diffs({BlockId{5}}, footprint), is_overlapping);
      filter.add_diff({BlockId{5}}, footprint);
      for (uint32_t word = begin; word < end; ++word) words.insert(word);
      has_overlap |= is_overlapping;
      ASSERT_EQ(filter.has_overlap(BlockId{5}), has_overlap);
    }
    EXPECT_FALSE(filter.has_overlap(BlockId{6}));
  }
}

TEST(OverlapFilter, ReportsOverlapsFromTheFirstDiffWithABase) {
  const BlockDiff diff{BlockId{5}};
  const DiffFootprint masked{.ranges = {DiffFootprint::Range{0, 8}}, .has_base = false};
  OverlapFilter filter;
  filter.add_diff(diff, masked);
  filter.add_diff(diff, masked);
  EXPECT_FALSE(filter.has_overlap(diff.block));
  EXPECT_FALSE(filter.overlaps_diffs(diff, masked));
  filter.add_diff(diff, {.ranges = {DiffFootprint::Range{8, 16}}, .has_base = true});
  EXPECT_TRUE(filter.has_overlap(diff.block));
  EXPECT_TRUE(filter.overlaps_diffs(diff, masked));
}

}  // namespace
}  // namespace tidemark
