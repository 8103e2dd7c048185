#include <gtest/gtest.h>

#include "protocol/placement/home_selector.h"

namespace tidemark {
namespace {

constexpr uint32_t kNodeCount = 8;
constexpr uint32_t kRanksPerNode = 4;
constexpr uint32_t kWorkerCount = kNodeCount * kRanksPerNode;

// A node's last rank has its backup on the next node, the rank before it on the node after that.
Configuration create_configuration() {
  Configuration configuration;
  for (uint32_t rank = 0; rank <= kWorkerCount; ++rank) {
    const uint32_t node = rank / kRanksPerNode % kNodeCount;
    const uint32_t backup = (node + kRanksPerNode - rank % kRanksPerNode) % kNodeCount;
    configuration.shards.push_back({{{NodeId{node}, true}, {NodeId{backup}, true}}});
  }
  return configuration;
}

struct Result {
  // The pages whose home's backup is on a node that writes them.
  unsigned backed_page_count = 0;
  std::array<unsigned, kWorkerCount> page_counts{};
};

// Page i of each of 100 blocks has `writer_count` consecutive writers from rank i % kWorkerCount
// on.
Result select_homes(uint32_t writer_count) {
  const Configuration configuration = create_configuration();
  HomeSelector selector(configuration);
  const auto get_writer = [](unsigned page, unsigned offset) {
    return Rank{(page + offset) % kWorkerCount};
  };
  Result result;
  for (unsigned block = 0; block < 100; ++block) {
    BlockWriters writers;
    std::array<ShardId, kPagesPerBlock> homes{};
    for_each_page(kAllPages, [&](unsigned page) {
      for (unsigned offset = 0; offset < writer_count; ++offset) {
        writers.add_pages(get_writer(page, offset), get_page_bit(page), 0);
      }
      homes[page] = to_shard(get_writer(page, block % writer_count));
    });
    selector.select_homes(writers, {BlockId{block}, kAllPages}, homes);
    for_each_page(kAllPages, [&](unsigned page) {
      bool is_home_a_writer = false;
      bool is_backup_a_writer = false;
      for (unsigned offset = 0; offset < writer_count; ++offset) {
        const ShardId shard = to_shard(get_writer(page, offset));
        is_home_a_writer |= shard == homes[page];
        is_backup_a_writer |=
            configuration.has_in_sync_backup(homes[page], configuration.get_primary(shard));
      }
      EXPECT_TRUE(is_home_a_writer);
      result.backed_page_count += is_backup_a_writer ? 1 : 0;
      ++result.page_counts[to_index(homes[page])];
    });
  }
  return result;
}

TEST(HomeSelector, LeavesPagesWithTheirSoleWriters) {
  for (const unsigned page_count : select_homes(1).page_counts) EXPECT_EQ(page_count, 200U);
}

TEST(HomeSelector, GivesEveryPageAtTheEdgeOfTwoNodesABackupThatWritesIt) {
  EXPECT_EQ(select_homes(2).backed_page_count, 1600U);
}

TEST(HomeSelector, GivesMostPagesOfNarrowColumnsSuchABackupWithoutOverloadingAShard) {
  const Result result = select_homes(9);
  EXPECT_GT(result.backed_page_count, 5500U);
  EXPECT_LT(std::ranges::max(result.page_counts), 360U);
}

// All pages of block i have nine consecutive writers from rank i % kWorkerCount on. Each selector
// sees `selected_block_count` blocks, as a node sees those of its own homes.
std::array<unsigned, kWorkerCount> select_dense_homes(unsigned selected_block_count) {
  constexpr unsigned kWriterCount = 9;
  const Configuration configuration = create_configuration();
  std::optional<HomeSelector> selector;
  std::array<unsigned, kWorkerCount> block_counts{};
  for (unsigned block = 0; block < 100 * kWorkerCount; ++block) {
    if (block % selected_block_count == 0) selector.emplace(configuration);
    const auto get_writer = [&](unsigned offset) { return Rank{(block + offset) % kWorkerCount}; };
    BlockWriters writers;
    for (unsigned offset = 0; offset < kWriterCount; ++offset)
      writers.add_pages(get_writer(offset), kAllPages, 0);
    std::array<ShardId, kPagesPerBlock> homes{};
    for_each_page(kAllPages,
                  [&](unsigned page) { homes[page] = to_shard(get_writer(page % kWriterCount)); });
    selector->select_homes(writers, {BlockId{block}, kAllPages}, homes);
    EXPECT_EQ(std::ranges::count(homes, homes[0]), kPagesPerBlock);
    EXPECT_LT((to_index(homes[0]) + kWorkerCount - block % kWorkerCount) % kWorkerCount,
              kWriterCount);
    ++block_counts[to_index(homes[0])];
  }
  return block_counts;
}

TEST(HomeSelector, GivesADenseBlockOneHomeWithoutOverloadingAShard) {
  for (const unsigned selected_block_count : {1, 10, 100, 3200})
    EXPECT_LT(std::ranges::max(select_dense_homes(selected_block_count)), 200U);
}

}  // namespace
}  // namespace tidemark
