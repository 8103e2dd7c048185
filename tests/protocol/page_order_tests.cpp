#include <gmock/gmock.h>

#include <random>

#include "protocol/types/page_order.h"

namespace tidemark {
namespace {

constexpr uint32_t kFirstBlock = 24;

PageOrders create_orders(uint64_t size, uint64_t row_size_bytes) {
  return PageOrders(
      {{.size = size, .first_block = BlockId{kFirstBlock}, .row_size_bytes = row_size_bytes}});
}

uint64_t translate_page(const PageOrders& orders, uint64_t page, Numbering target) {
  return orders.translate_page(static_cast<BlockId>(page / kPagesPerBlock), page % kPagesPerBlock,
                               target);
}

TEST(PageOrder, PermutesExactlyThePagesOfItsRegionForAnyRowSize) {
  std::mt19937_64 random(1);
  for (unsigned round = 0; round < 24; ++round) {
    const uint64_t size = round < 2 ? (round + 1) * PageOrder::kBandBlockCount * kBlockSize
                                    : 1 + random() % (uint64_t{1} << (16 + round / 2));
    const PageOrders orders = create_orders(size, 1 + (random() >> random() % 64));
    const uint64_t begin = kFirstBlock * kPagesPerBlock;
    const uint64_t end = begin + (size + kPageSize - 1) / kPageSize;
    for (uint64_t page = 0; page < end + 2 * kPagesPerBlock; ++page) {
      const uint64_t node_page = translate_page(orders, page, Numbering::node);
      ASSERT_EQ(translate_page(orders, node_page, Numbering::view), page);
      ASSERT_TRUE(page >= begin && page < end ? node_page >= begin && node_page < end
                                              : node_page == page);
    }
  }
}

TEST(PageOrder, PutsAColumnIntoFewBlocksAndTranslatesItBack) {
  constexpr uint64_t kRowSize = 219096;
  constexpr uint64_t kRowCount = 1000;
  const PageOrders orders = create_orders(kRowCount * kRowSize, kRowSize);
  std::vector<PageSet> column{{BlockId{0}, 5}};
  for (uint64_t row = 0; row < kRowCount; ++row) {
    const uint64_t offset = kFirstBlock * kBlockSize + row * kRowSize + 50000;
    const auto block = static_cast<BlockId>(offset / kBlockSize);
    if (column.back().block != block) column.push_back({block});
    column.back().pages |= get_page_bit(offset % kBlockSize / kPageSize);
  }
  std::vector<PageSet> page_sets(column.rbegin(), column.rend());
  orders.translate_sets(page_sets, Numbering::node);
  EXPECT_LE(page_sets.size(), kRowCount / 32);
  orders.translate_sets(page_sets, Numbering::view);
  EXPECT_EQ(page_sets, column);
}

TEST(PageOrder, EndsWithItsRegion) {
  PageOrders orders = create_orders(8 * kBlockSize, 20000);
  EXPECT_NE(orders.find_order(BlockId{kFirstBlock + 7}), nullptr);
  orders.remove_region(BlockId{kFirstBlock});
  EXPECT_EQ(orders.find_order(BlockId{kFirstBlock + 7}), nullptr);
}

}  // namespace
}  // namespace tidemark
