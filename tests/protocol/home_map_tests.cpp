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

}  // namespace
}  // namespace tidemark
