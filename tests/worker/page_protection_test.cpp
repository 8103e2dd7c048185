#include "worker/memory/page_protection.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <random>

#include "support/kernel_features.h"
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

void check_random_changes() {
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
      (protection.*operation)(block, random() % 2 == 0 ? random() : kAllPages);
      // The test takes the place of ResidentPages.
      auto& contents = const_cast<BlockState&>(table[block]);
      contents.resident = contents.valid = table[block].readable | random();
      // The rights must not depend on which pages have memory.
      punch_hole(space.get_descriptor(), to_page(block) * kPageSize, kBlockSize);
      for_each_page(random(),
                    [&](unsigned index) { *space.get_alias(to_page(block, index)) = {}; });
      if (random() % 4 == 0)
        protection.guard_holes({to_page(block), to_page(block, 3 * kPagesPerBlock)});
    }
    protection.apply_changes();
    for (BlockId block{}; to_index(block) <= kUsedBlockCount; block = get_next(block)) {
      if (protection.is_trapped(block)) protection.repopulate_block(block);
    }
    check_access_rights(table, space, (kUsedBlockCount + 4) * kPagesPerBlock);
    const size_t mapping_count = count_kernel_mappings();
    // The edges of trapped extents split mappings too. With guard markers there are none.
    size_t edge_count = 0;
    for (BlockId block{}; to_index(block) < 2 * kUsedBlockCount; block = get_next(block)) {
      edge_count += protection.is_trapped(block) != protection.is_trapped(get_next(block)) ? 1 : 0;
    }
    ASSERT_GE(mapping_count, protection.get_mapping_count());
    ASSERT_LE(mapping_count, protection.get_mapping_count() + edge_count);
    ASSERT_LE(mapping_count, kBudget + kPagesPerBlock + 2);
  }
}

TEST(PageProtection, KernelMappingsMatchTheTableAndStayWithinTheBudget) {
  for (const KernelFeatures& features : kKernelVariants) {
    SCOPED_TRACE(features.name);
    std::async(std::launch::async, [&] {
      restrict_thread(features);
      check_random_changes();
    }).get();
  }
}

TEST(PageProtection, TrapGuardsAStripInOneMappingWithoutGuardMarkers) {
  std::async(std::launch::async, [] {
    restrict_thread(kWithoutGuardMarkers);
    constexpr PageMask kStripPages = 0x0003000300030003;
    const PageRange extent{0, kPagesPerExtent};
    PageTable table;
    const AddressSpace space(kBaseAddress);
    PageProtection protection(table, space, PageProtection::get_default_budget());
    extent.for_each_block([&](BlockId block, PageMask) {
      auto& contents = const_cast<BlockState&>(table[block]);
      contents.resident = contents.valid = kStripPages;
    });
    protection.guard_holes(extent);
    ASSERT_TRUE(protection.is_trapped(BlockId{0}))
        << "this test needs Linux 5.14 and the permission to call userfaultfd";
    extent.for_each_block(
        [&](BlockId block, PageMask) { protection.allow_writes(block, kStripPages); });
    protection.apply_changes();
    protection.populate_pages(extent);
    std::fill_n(space.get_alias(0), kHugePageSize, std::byte{1});
    EXPECT_EQ(count_kernel_mappings(), 2);
    check_access_rights(table, space, extent.end);
  }).get();
}

TEST(PageProtection, WithheldRightsNeverReachTheKernel) {
  PageTable table;
  const AddressSpace space(kBaseAddress);
  PageProtection protection(table, space, PageProtection::get_default_budget());
  protection.allow_reads(BlockId{0}, kAllPages);
  protection.withhold_access();
  protection.allow_writes(BlockId{1}, kAllPages);
  protection.apply_changes();
  ASSERT_NO_FATAL_FAILURE(check_access_rights(PageTable{}, space, 2 * kPagesPerBlock));
  protection.end_withholding();
  ASSERT_NO_FATAL_FAILURE(check_access_rights(table, space, 2 * kPagesPerBlock));
  protection.allow_writes(BlockId{1}, kAllPages);
  protection.apply_changes();
  EXPECT_EQ(table[BlockId{1}].writable, kAllPages);
  check_access_rights(table, space, 2 * kPagesPerBlock);
}

TEST(AddressSpace, OccupiedRangeNamesTheOption) {
  const AddressSpace space(kBaseAddress);
  EXPECT_THAT(
      [] { AddressSpace{kBaseAddress}; },
      ::testing::ThrowsMessage<WorkerError>(::testing::HasSubstr("--base-address 0x200000000000")));
}

}  // namespace
}  // namespace tidemark::test
