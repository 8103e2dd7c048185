#include <gmock/gmock.h>

#include <random>

#include "protocol/types/home_table.h"

namespace tidemark {
namespace {

using Homes = std::array<ShardId, kPagesPerBlock>;
using Model = std::map<std::pair<BlockId, unsigned>, ShardId>;

Model list_pages(const HomeTable& table) {
  Model pages;
  table.for_each_block([&](BlockId block, const HomeTable::BlockHomes& homes) {
    EXPECT_EQ(table.find_block(block), &homes);
    for_each_page(homes.pages, [&](unsigned index) {
      pages[{block, index}] = homes.get_home(index);
    });
  });
  return pages;
}

TEST(HomeTable, EqualsAMapOfPagesAfterRandomChanges) {
  std::mt19937_64 random(1);
  HomeTable table;
  Model expected;
  for (int step = 0; step < 2000; ++step) {
    const auto block = static_cast<BlockId>(random() % 12);
    if (random() % 10 == 0) {
      const auto end = static_cast<BlockId>(to_index(block) + random() % 4);
      table.remove_blocks({block, end});
      expected.erase(expected.lower_bound({block, 0}), expected.lower_bound({end, 0}));
    } else {
      const bool is_uniform = random() % 4 != 0;
      const PageMask pages = is_uniform ? kAllPages : random();
      Homes homes;
      for (ShardId& home : homes)
        home = static_cast<ShardId>(is_uniform ? step / 8 % 2 : random() % 16384);
      table.assign_pages({block, pages}, homes);
      for_each_page(pages, [&](unsigned index) { expected[{block, index}] = homes[index]; });
    }
    ASSERT_EQ(list_pages(table), expected) << step;
  }
}

TEST(HomeTable, MergesRangesOverAnyEarlierHomes) {
  std::mt19937_64 random(2);
  HomeTable table;
  Model expected;
  for (int step = 0; step < 500; ++step) {
    HomeTable added;
    const PageMask pages = random() % 3 == 0 ? random() : kAllPages;
    const auto home = static_cast<ShardId>(random() % 3);
    const uint32_t first_index = random() % 16;
    for (uint32_t index = first_index + random() % 6; index > first_index; --index)
      added.assign_pages({BlockId{index}, pages}, home);
    table.merge_table(added);
    for (const auto& [page, added_home] : list_pages(added)) expected[page] = added_home;
    ASSERT_EQ(list_pages(table), expected) << step;
  }
}

TEST(HomeTable, StoresAStripInConstantSpace) {
  HomeTable table;
  table.assign_pages({BlockId{500}, kAllPages}, {});
  const size_t block_size = table.count_bytes();
  for (uint32_t index = 0; index < 1000; ++index)
    table.assign_pages({BlockId{index}, kAllPages}, {});
  EXPECT_EQ(table.count_bytes(), block_size);
}

}  // namespace
}  // namespace tidemark
