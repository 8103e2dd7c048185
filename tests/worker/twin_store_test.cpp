#include "worker/memory/twin_store.h"

#include <gtest/gtest.h>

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
  TwinStore twins(table, space, node_memory);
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

}  // namespace
}  // namespace tidemark::test
