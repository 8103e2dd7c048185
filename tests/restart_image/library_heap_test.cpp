#include "restart/system/library_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

namespace tidemark {
namespace {

TEST(LibraryHeapTest, BlocksAreAlignedAndDisjoint) {
  std::mt19937 random(1);
  std::vector<std::span<unsigned char>> blocks(200);
  for (int step = 0; step < 5000; ++step) {
    const auto index = static_cast<unsigned char>(random() % blocks.size());
    ASSERT_EQ(std::ranges::count(blocks[index], index), std::ssize(blocks[index]));
    free_library_block(blocks[index].data());
    const size_t size = random() % (size_t{2} << random() % 19);
    const size_t alignment = size_t{1} << random() % 14;
    void* const address = allocate_library_block(size, alignment);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(address) % alignment, 0);
    blocks[index] = {static_cast<unsigned char*>(address), size};
    std::ranges::fill(blocks[index], index);
  }
}

TEST(LibraryHeapTest, ReusesBlocksAndRefusesImpossibleSizes) {
  void* const address = allocate_library_block(1000, 16);
  free_library_block(address);
  EXPECT_EQ(allocate_library_block(1000, 16), address);
  EXPECT_EQ(allocate_library_block(SIZE_MAX, 16), nullptr);
  EXPECT_EQ(allocate_library_block(size_t{1} << 60, 16), nullptr);
}

}  // namespace
}  // namespace tidemark
