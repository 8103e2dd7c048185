// When the worker frees the kernel's page tables of its alias.
#include <fstream>

#include "worker/worker_fixture.h"

namespace tidemark::test {
namespace {

struct TableCase {
  std::string name;
  size_t pages_per_extent = 0;
  uint64_t memory_limit_bytes = 0;
  bool keeps_tables = false;
};

std::ostream& operator<<(std::ostream& stream, const TableCase& value) {
  return stream << value.name;
}

// The pages that the view and its alias have in their page tables.
size_t count_mapped_pages() {
  std::ifstream mappings("/proc/self/smaps");
  size_t size_kibibytes = 0;
  bool is_view_file = false;
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("memfd:tidemark-worker") != std::string::npos) is_view_file = true;
    if (line.starts_with("Rss:") && std::exchange(is_view_file, false))
      size_kibibytes += std::stoul(line.substr(line.find(' ')));
  }
  return size_kibibytes * 1024 / kPageSize;
}

class PageTableLimit : public WorkerFixture, public ::testing::WithParamInterface<TableCase> {
 protected:
  // Three times as many as fit into the fixed limit of the tables.
  static constexpr size_t kExtentCount = 1536;

  PageTableLimit() : WorkerFixture(GetParam().memory_limit_bytes) {
    worker_.map_region("grid", (kExtentCount + 1) * kHugePageSize + kPageCount * kPageSize);
  }
};

INSTANTIATE_TEST_SUITE_P(Strides, PageTableLimit,
                         ::testing::Values(TableCase{"ColumnStrip", 8, 192 << 20, true},
                                           TableCase{"ColumnStripInAFullPool", 8, 56 << 20, false},
                                           TableCase{"SparsePages", 2, 192 << 20, false}));

TEST_P(PageTableLimit, ExceedsItsFixedSizeOnlyForStripsThatLeaveRoom) {
  const size_t page_count = kExtentCount * GetParam().pages_per_extent;
  const size_t stride = kPagesPerExtent / GetParam().pages_per_extent;
  for (const uint8_t step : {1, 2}) {
    for (size_t index = 0; index < page_count; ++index) {
      get_byte(kPageCount + index * stride) = step;
      if (index % 1024 == 1023) wait_barrier();
    }
  }
  // The view maps each page once, and the alias maps those that it has kept.
  EXPECT_EQ(count_mapped_pages() > 7 * page_count / 4, GetParam().keeps_tables)
      << count_mapped_pages() << " for " << page_count;
}

}  // namespace
}  // namespace tidemark::test
