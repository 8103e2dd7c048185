#include <gmock/gmock.h>

#include "common/heap_regions.h"
#include "protocol/types/home_map.h"

namespace tidemark {
namespace {

constexpr uint32_t kWorkerCount = 8;
// No multiple of the block size, so that arenas share blocks.
constexpr uint64_t kArenaPageCount = 100'003;

std::vector<uint64_t> count_pages_by_home(const HomeMap& map, uint64_t first_page,
                                          uint64_t page_count) {
  std::vector<uint64_t> counts(kWorkerCount);
  for (uint64_t page = first_page; page < first_page + page_count; ++page) {
    const PageSet pages{static_cast<BlockId>(page / kPagesPerBlock),
                        get_page_bit(page % kPagesPerBlock)};
    const ShardId home = map.split_by_home(pages).at(0).home;
    EXPECT_NE(map.get_pages_at_home({pages.block, kAllPages}, home) & pages.pages, 0) << page;
    ++counts[to_index(home)];
  }
  return counts;
}

TEST(HomeMap, ArenaBeginsAtItsRankAndContinuesOverAllRanks) {
  HomeMap map(kWorkerCount);
  map.add_region({std::string(kHeapRegionName), kWorkerCount * kArenaPageCount * kPageSize});
  for (const uint64_t rank : {0, 3, 7}) {
    EXPECT_EQ(count_pages_by_home(map, rank * kArenaPageCount, 1024)[rank], 1024);
    EXPECT_THAT(count_pages_by_home(map, rank * kArenaPageCount, kArenaPageCount),
                testing::Each(testing::Le(kArenaPageCount / kWorkerCount + 1024)));
  }
}

TEST(HomeMap, CountsMovedPagesAcrossInitialHomesAndRegions) {
  constexpr uint32_t kRegionBlockCount = 104;
  constexpr uint64_t kPageCount = 2 * kRegionBlockCount * kPagesPerBlock;
  HomeMap initial(kWorkerCount);
  initial.add_region({"first", kRegionBlockCount * kBlockSize});
  initial.add_region({"second", kRegionBlockCount * kBlockSize, BlockId{kRegionBlockCount}});
  HomeTable moves;
  for (uint32_t index = 0; index < 2 * kRegionBlockCount; ++index) {
    moves.assign_pages({BlockId{index}, index % 50 < 3 ? 0xff0f : kAllPages}, ShardId{index / 45});
  }
  HomeMap map = initial;
  map.move_homes(moves);

  std::vector<MovedPageCounts> expected(kWorkerCount);
  for (uint64_t page = 0; page < kPageCount; ++page) {
    const PageSet pages{static_cast<BlockId>(page / kPagesPerBlock),
                        get_page_bit(page % kPagesPerBlock)};
    const ShardId source = initial.split_by_home(pages).at(0).home;
    const ShardId target = map.split_by_home(pages).at(0).home;
    if (source == target) continue;
    ++expected[to_index(target)].incoming_count;
    ++expected[to_index(source)].outgoing_count;
  }
  const std::vector<MovedPageCounts> counts = map.count_moved_pages();
  for (uint32_t rank = 0; rank < kWorkerCount; ++rank) {
    EXPECT_EQ(counts[rank].incoming_count, expected[rank].incoming_count) << rank;
    EXPECT_EQ(counts[rank].outgoing_count, expected[rank].outgoing_count) << rank;
  }
}

}  // namespace
}  // namespace tidemark
