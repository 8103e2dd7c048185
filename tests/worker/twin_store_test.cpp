#include "worker/memory/twin_store.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "worker/fake_node.h"

namespace tidemark::test {
namespace {

size_t count_resident_pages(const std::byte* first_page, size_t page_count) {
  std::vector<unsigned char> flags(page_count);
  check_system_call(
      ::mincore(const_cast<std::byte*>(first_page), page_count * kPageSize, flags.data()),
      "mincore");
  return std::count_if(flags.begin(), flags.end(), [](unsigned flag) { return (flag & 1) != 0; });
}

// The parameter is the number of blocks that have twins.
class UnusedTwins : public testing::TestWithParam<size_t> {};

TEST_P(UnusedTwins, AreFreedByTheSecondTrim) {
  const FileDescriptor file = create_memory_file("node", NodeMemory::kInitialFileSize);
  const NodeMemory node_memory(file.get(), PROT_READ);
  const AddressSpace space(kBaseAddress);
  PageTable table;
  const NodePages node_pages(node_memory);
  TwinStore twins(table, space, node_pages);
  for (size_t index = 0; index < GetParam(); ++index) {
    twins.create_twins(to_block(index * kPagesPerBlock), kAllPages);
  }
  const std::byte* first_twin = twins.get_twin(BlockId{0}, 0);
  twins.release_twins();

  const size_t twin_count = GetParam() * kPagesPerBlock;
  twins.trim_memory();
  EXPECT_EQ(count_resident_pages(first_twin, twin_count), twin_count);
  twins.trim_memory();
  EXPECT_EQ(count_resident_pages(first_twin, twin_count + kPagesPerExtent), 0);
}

// The larger count ends inside a huge page.
INSTANTIATE_TEST_SUITE_P(Counts, UnusedTwins, testing::Values(1, 2 * kBlocksPerExtent + 1));

class TwinCompaction : public testing::Test {
 protected:
  static constexpr size_t kUsedBlockCount = 8;

  TwinCompaction() { space_.reserve_pages(kUsedBlockCount * kPagesPerBlock); }

  // Gives `page` random contents and a twin, changes it within `changes`, and compacts the twin.
  void change_page(size_t page, ByteRange changes) {
    const std::span<std::byte> bytes(space_.get_alias(page), kPageSize);
    std::ranges::generate(bytes, [this] { return static_cast<std::byte>(random_()); });
    old_pages_[page].assign(bytes.begin(), bytes.end());
    twins_.create_twins(to_block(page), to_page_bit(page));
    for (size_t offset = changes.begin; offset < changes.end; ++offset)
      bytes[offset] = ~bytes[offset];
    twins_.compact_twin(to_block(page), page % kPagesPerBlock, changes);
  }
  bool has_old_contents(size_t page) {
    twins_.expand_twins(to_block(page), to_page_bit(page));
    const std::byte* twin = twins_.get_twin(to_block(page), page % kPagesPerBlock);
    return std::memcmp(twin, old_pages_[page].data(), kPageSize) == 0;
  }

  const FileDescriptor file_ = create_memory_file("node", NodeMemory::kInitialFileSize);
  const NodeMemory node_memory_{file_.get(), PROT_READ};
  AddressSpace space_{kBaseAddress};
  PageTable table_;
  const NodePages node_pages_{node_memory_};
  TwinStore twins_{table_, space_, node_pages_};
  std::mt19937 random_{1};
  std::map<size_t, std::vector<std::byte>> old_pages_;
};

TEST_F(TwinCompaction, ExpansionRestoresTheOldPageForAnyRange) {
  for (size_t page = 0; page < kUsedBlockCount * kPagesPerBlock; ++page) {
    const size_t size = 1 + random_() % (page % 2 == 0 ? kPageSize : 16);
    const size_t begin =
        std::array{size_t{0}, kPageSize - size, random_() % (kPageSize - size + 1)}[page % 3];
    change_page(page, {begin, begin + size});
    if (page % 5 == 0) {
      ASSERT_TRUE(has_old_contents(random_() % (page + 1))) << page;
    }
  }
  for (const auto& [page, bytes] : old_pages_) ASSERT_TRUE(has_old_contents(page)) << page;
}

TEST_F(TwinCompaction, ShortRangesShareSlots) {
  for (size_t page = 0; page < kPagesPerBlock; ++page) change_page(page, {100, 600});
  EXPECT_LE(twins_.get_size_bytes(), (kPagesPerBlock / 8 + 1) * kPageSize);
}

TEST_F(TwinCompaction, RepeatedStagingOfAPageTakesBoundedMemory) {
  constexpr ByteRange kChanges{0, 1000};
  change_page(0, kChanges);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(has_old_contents(0));
    twins_.compact_twin(BlockId{0}, 0, kChanges);
  }
  EXPECT_LE(twins_.get_size_bytes(), 2 * kPageSize);
}

}  // namespace
}  // namespace tidemark::test
