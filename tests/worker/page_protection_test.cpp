#include "worker/memory/page_protection.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "worker/fake_node.h"
#include "worker/memory/worker_error.h"

namespace tidemark::test {
namespace {

size_t count_kernel_mappings() {
  std::ifstream maps("/proc/self/maps");
  size_t mapping_count = 0;
  for (std::string line; std::getline(maps, line);) {
    mapping_count += std::stoull(line, nullptr, 16) - kBaseAddress < kAddressSpaceSize ? 1 : 0;
  }
  return mapping_count;
}

// A system call on an inaccessible page fails instead of raising a signal.
void check_access_rights(const PageTable& table, const AddressSpace& space, size_t page_count) {
  const FileDescriptor file = create_memory_file("byte", 1);
  for (size_t page = 0; page < page_count; ++page) {
    const BlockState& state = table[to_block(page)];
    const bool is_readable = ::pwrite(file.get(), space.get_address(page), 1, 0) == 1;
    const bool is_writable = ::pread(file.get(), space.get_address(page), 1, 0) == 1;
    ASSERT_EQ(is_readable, (state.readable & to_page_bit(page)) != 0) << page;
    ASSERT_EQ(is_writable, (state.writable & to_page_bit(page)) != 0) << page;
  }
}

TEST(PageProtection, KernelMappingsMatchTheTableAndStayWithinTheBudget) {
  constexpr size_t kBudget = 1100;
  constexpr uint32_t kUsedBlockCount = 100;
  PageTable table;
  const AddressSpace space(kBaseAddress);
  PageProtection protection(table, space, kBudget);
  std::mt19937_64 random(1);
  for (int batch = 0; batch < 40; ++batch) {
    for (int change = 0; change < 50; ++change) {
      const auto operation =
          std::array{&PageProtection::allow_reads, &PageProtection::allow_writes,
                     &PageProtection::forbid_writes, &PageProtection::forbid_access}[random() % 4];
      const auto block = static_cast<BlockId>(1 + random() % kUsedBlockCount);
      protection.prepare_fill(block);
      (protection.*operation)(block, random() % 2 == 0 ? random() : kAllPages);
      // The test takes the place of ResidentPages.
      auto& contents = const_cast<BlockState&>(table[block]);
      contents.resident = contents.valid = table[block].readable | random();
      space.free_pages({to_page(block), to_page(block, kPagesPerBlock)});
      for_each_page_range(block, contents.resident,
                          [&](PageRange run) { space.allocate_pages(run); });
      if (random() % 4 == 0)
        protection.guard_holes({to_page(block), to_page(block, 3 * kPagesPerBlock)});
    }
    protection.apply_changes();
    check_access_rights(table, space, (kUsedBlockCount + 4) * kPagesPerBlock);
    const size_t mapping_count = count_kernel_mappings();
    // The edges of trapped extents split mappings too. With guard markers there are none.
    size_t edge_count = 0;
    for (BlockId block{}; to_index(block) < 2 * kUsedBlockCount; block = get_next(block)) {
      edge_count +=
          protection.has_trapped_holes(block) != protection.has_trapped_holes(get_next(block)) ? 1
                                                                                               : 0;
    }
    ASSERT_GE(mapping_count, protection.get_mapping_count());
    ASSERT_LE(mapping_count, protection.get_mapping_count() + edge_count);
    ASSERT_LE(mapping_count, kBudget + kPagesPerBlock + 2);
  }
}

TEST(AddressSpace, OccupiedRangeNamesTheOption) {
  const AddressSpace space(kBaseAddress);
  EXPECT_THAT(
      [] { AddressSpace{kBaseAddress}; },
      ::testing::ThrowsMessage<WorkerError>(::testing::HasSubstr("--base-address 0x200000000000")));
}

}  // namespace
}  // namespace tidemark::test
