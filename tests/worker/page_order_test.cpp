#include <random>

#include "worker/prediction/row_detector.h"
#include "worker/worker_fixture.h"

namespace tidemark::test {
namespace {

// The pattern of a loop over `width` bytes of each row, with a fault at each new page.
RowPattern detect_rows(int64_t first_offset, int64_t row_distance, int64_t width) {
  RowDetector detector;
  const std::thread::id thread;
  for (int64_t start = first_offset; !detector.has_enough_faults(thread); start += row_distance) {
    for (int64_t offset = start; offset < start + width && !detector.has_enough_faults(thread);
         offset += kPageSize - offset % kPageSize) {
      detector.record_fault(thread, offset);
    }
  }
  return detector.find_pattern();
}

TEST(RowDetector, FindsTheExactRowsOfNarrowStripsInBothDirections) {
  std::mt19937_64 random(1);
  for (unsigned round = 0; round < 20000; ++round) {
    const auto row_size = static_cast<int64_t>(8 * (2048 + random() % 40000));
    const auto column = static_cast<int64_t>(8 * (random() % 1024));
    const auto width = static_cast<int64_t>(8 + 8 * (random() % 512));
    const RowPattern pattern =
        detect_rows(100 * row_size + column, round % 2 == 0 ? row_size : -row_size, width);
    ASSERT_EQ(pattern.row_size_bytes, row_size) << column << " " << width;
    ASSERT_LE(pattern.width_bytes, width) << column << " " << row_size;
  }
}

TEST(RowDetector, EstimatesTheWidthFromThePagesThatTheRunsEnter) {
  const RowPattern pattern = detect_rows(5000, 34648, 3400);
  EXPECT_EQ(pattern.column_offset_bytes, 5000);
  EXPECT_GT(pattern.width_bytes, 3000);
}

TEST(RowDetector, FindsNoRowsInSequentialAccessesOrWideTiles) {
  EXPECT_EQ(detect_rows(8, 219096, 219096).row_size_bytes, 0);
  EXPECT_EQ(detect_rows(8, 219096, 8216).row_size_bytes, 0);
  EXPECT_EQ(detect_rows(8, 9000, 8).row_size_bytes, 0);
}

class ColumnStrip : public WorkerFixture {
 protected:
  static constexpr size_t kRowSize = 70008;
  static constexpr size_t kRowCount = kPageCount * kPageSize / kRowSize;
  static constexpr size_t kColumn = 5000;

  explicit ColumnStrip(uint64_t memory_limit_bytes = uint64_t{1} << 30)
      : WorkerFixture(memory_limit_bytes, /*has_page_orders=*/true) {}

  volatile uint8_t& get_cell(size_t row, size_t column = kColumn) {
    return bytes_[row * kRowSize + column];
  }
  size_t get_node_offset(size_t row, size_t column) const {
    const size_t offset = row * kRowSize + column;
    const size_t page = offset / kPageSize;
    return orders_.translate_page(to_block(page), page % kPagesPerBlock, Numbering::node) *
               kPageSize +
           offset % kPageSize;
  }
  void write_column(uint8_t value) {
    for (size_t row = 0; row < kRowCount; ++row) get_cell(row) = value + row % 100;
  }
  void expect_committed_column(uint8_t value) {
    for (size_t row = 0; row < kRowCount; ++row)
      ASSERT_EQ(node_.read_committed_byte(get_node_offset(row, kColumn)), value + row % 100) << row;
  }
  void commit_neighbour_column(uint8_t value) {
    for (size_t row = 0; row < kRowCount; ++row)
      node_.commit_remote_byte(get_node_offset(row, kColumn + 1), value + row % 100);
  }
  void expect_neighbour_column(uint8_t value) {
    for (size_t row = 0; row < kRowCount; ++row)
      ASSERT_EQ(+get_cell(row, kColumn + 1), value + row % 100) << row;
  }

  const PageOrders orders_{{{.size = kPageCount * kPageSize, .row_size_bytes = kRowSize}}};
};

TEST_F(ColumnStrip, ReportsItsRowsAndStagesManyOfThemAtOnce) {
  write_column(1);
  wait_barrier();
  EXPECT_EQ(node_.get_state().row_size_bytes, kRowSize);
  EXPECT_LE(node_.get_state().stage_count, kRowCount / 16);
  expect_committed_column(1);
}

TEST_F(ColumnStrip, UsesTheOrderThatOtherRanksHaveDecidedDuringItsProbe) {
  get_cell(3) = 7;
  node_.access_state([](NodeState& state) { state.row_size_bytes = kRowSize; });
  wait_barrier();
  EXPECT_EQ(node_.read_committed_byte(get_node_offset(3, kColumn)), 7);
}

TEST_F(ColumnStrip, LosesItsProvisionalPagesAtTheNextGrant) {
  write_column(1);
  commit_neighbour_column(2);
  worker_.acquire_lock(kLock);
  expect_neighbour_column(2);
  worker_.release_lock(kLock);
  expect_committed_column(1);
}

TEST_F(ColumnStrip, EndsAProbeThatBeganInsideASplitBarrier) {
  worker_.arrive_at_barrier(CommitKind::barrier, ArrivalKind::unmarked);
  EXPECT_EQ(+get_cell(0), 0);
  node_.access_state([](NodeState& state) { state.row_size_bytes = kRowSize; });
  commit_neighbour_column(2);
  worker_.complete_barrier();
  expect_neighbour_column(2);
}

TEST_F(ColumnStrip, MergesRefreshesIntoDirtyPagesWithPinnedTwins) {
  node_.access_state([](NodeState& state) {
    state.row_size_bytes = kRowSize;
    state.pins_pages = state.refreshes_pages = true;
  });
  write_column(1);
  wait_barrier();
  write_column(2);
  worker_.acquire_lock(kLock);
  worker_.release_lock(kLock);
  expect_committed_column(2);
  EXPECT_GE(node_.get_state().delta_page_count, kRowCount);
  write_column(3);
  commit_neighbour_column(4);
  worker_.acquire_lock(kLock);
  expect_neighbour_column(4);
  // Pages that equal their twins again supersede their records.
  write_column(2);
  worker_.release_lock(kLock);
  expect_committed_column(2);
}

TEST_F(ColumnStrip, FetchesAgainAfterTheNodeHasDiscardedOneOfItsBlocks) {
  commit_neighbour_column(2);
  node_.access_state([](NodeState& state) {
    state.row_size_bytes = kRowSize;
    state.discarded_source_count = 40;
  });
  expect_neighbour_column(2);
}

class ColumnStripWithEviction : public ColumnStrip {
 protected:
  ColumnStripWithEviction() : ColumnStrip(kRowCount * kPageSize / 4) {}
};

TEST_F(ColumnStripWithEviction, DropsTheNodePagesThatItHasFetched) {
  commit_neighbour_column(2);
  node_.access_state([](NodeState& state) { state.row_size_bytes = kRowSize; });
  expect_neighbour_column(2);
  expect_neighbour_column(2);
  EXPECT_LE(count_held_pages(), kRowCount / 2);
}

}  // namespace
}  // namespace tidemark::test
