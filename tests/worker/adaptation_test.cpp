// How many faults, fetches and pages the access patterns cost.
#include <random>

#include "worker/worker_fixture.h"

namespace tidemark::test {
namespace {

class Adaptation : public WorkerFixture {
 protected:
  using WorkerFixture::WorkerFixture;

  void read_pages(size_t begin, size_t end, size_t stride = 1) {
    for (size_t page = begin; page < end; page += stride) read_byte(page);
  }
  void write_pages(size_t begin, size_t end, uint8_t value, size_t stride = 1) {
    for (size_t page = begin; page < end; page += stride) get_byte(page) = value;
  }
  void commit_remote_pages(size_t begin, size_t end, uint8_t value) {
    for (size_t page = begin; page < end; ++page) commit_remote_byte(page, 1, value);
  }
};

TEST_F(Adaptation, InterleavedSequentialWritesFaultOncePerSpan) {
  constexpr size_t kArrayPageCount = kPageCount / 4;
  for (uint8_t step = 1; step <= 3; ++step) {
    fault_count_ = 0;
    for (size_t page = 0; page < kArrayPageCount; ++page) {
      for (size_t array = 0; array < 4; ++array) get_byte(array * kArrayPageCount + page) = step;
    }
    wait_barrier();
    EXPECT_LT(fault_count_, kPageCount / (step == 1 ? 100 : 300));
  }
  EXPECT_EQ(node_.get_state().fetched_page_count, kPageCount);
  EXPECT_EQ(read_committed_byte(kPageCount - 1), 3);
}

TEST_F(Adaptation, DescendingWritesFaultOncePerSpan) {
  for (size_t page = kPageCount; page-- > 0;) get_byte(page) = 1;
  EXPECT_LT(fault_count_, kPageCount / 100);
}

TEST_F(Adaptation, FinishedSpansAreStagedBeforeAnySynchronization) {
  write_pages(0, kPageCount, 1);
  while (node_.get_state().compared_page_count < kPageCount / 2) std::this_thread::yield();
  EXPECT_EQ(read_committed_byte(kPageCount / 4), 0);
}

TEST_F(Adaptation, ShortStripThatRevisitsItsLatestPagesIsStreamedOnce) {
  constexpr size_t kStripPageCount = kPagesPerExtent;
  node_.set_delta_effort(DeltaEffort::smallest);
  const auto write_strip = [&](uint8_t value) {
    for (size_t page = 0; page < kStripPageCount; page += 8) {
      write_pages(page - std::min<size_t>(page, 4), page + 8, value);
    }
  };
  for (uint8_t step = 1; step <= 2; ++step) {
    write_strip(step);
    wait_barrier();
  }
  const size_t previous_count = node_.get_state().compared_page_count;
  const auto count_compared_pages = [&] {
    return node_.get_state().compared_page_count - previous_count;
  };
  write_strip(3);
  while (count_compared_pages() < kStripPageCount - kPagesPerBlock) std::this_thread::yield();
  wait_barrier();
  EXPECT_EQ(count_compared_pages(), kStripPageCount);
  for (size_t page = 0; page < kStripPageCount; ++page) ASSERT_EQ(read_committed_byte(page), 3);
}

TEST_F(Adaptation, ReturnToAStreamedExtentFaultsOncePerBlock) {
  write_pages(0, kPageCount, 1);
  wait_barrier();
  const size_t previous_count = node_.get_state().compared_page_count;
  write_pages(0, kPagesPerExtent + 1, 2);
  while (node_.get_state().compared_page_count == previous_count) std::this_thread::yield();
  fault_count_ = 0;
  for (size_t page = kPagesPerExtent; page-- > 0;) get_byte(page) = 3;
  EXPECT_LE(fault_count_, kBlocksPerExtent);
  write_pages(kPagesPerExtent, kPageCount, 3);
  wait_barrier();
  for (size_t page = 0; page < kPageCount; ++page) ASSERT_EQ(read_committed_byte(page), 3);
}

TEST_F(Adaptation, LongStreamThatSkipsSinglePagesLeavesNoHoles) {
  read_pages(0, kPagesPerExtent);
  const size_t previous_count = node_.get_state().fetch_count;
  for (size_t page = kPagesPerExtent; page < kPageCount; ++page) {
    if (page % 4 != 0) read_byte(page);
  }
  EXPECT_LT(node_.get_state().fetch_count - previous_count, 16);
  EXPECT_EQ(count_held_pages(), kPageCount);
}

TEST_F(Adaptation, BlocksThatAreWrittenTwiceStopStreaming) {
  for (uint8_t step = 1; step <= 2; ++step) {
    write_pages(0, kPageCount, 100);
    // Completes the streaming of the first pass.
    worker_.acquire_lock(kLock);
    write_pages(0, kPageCount, step);
    worker_.release_lock(kLock);
  }
  const size_t previous_count = node_.get_state().compared_page_count;
  write_pages(0, kPageCount, 100);
  write_pages(0, kPageCount, 3);
  wait_barrier();
  EXPECT_EQ(node_.get_state().compared_page_count - previous_count, kPageCount);
}

TEST_F(Adaptation, StridedAccessesFetchOnlyTheirPages) {
  write_pages(0, kPageCount, 1, 4);
  wait_barrier();
  EXPECT_EQ(count_held_pages(), kPageCount / 4);
  fault_count_ = 0;
  write_pages(0, kPageCount, 2, 4);
  EXPECT_LE(fault_count_, kPageCount / kPagesPerBlock);
}

TEST_F(Adaptation, FirstTouchOfAColumnWithUnalignedRowsIsFetchedInBatches) {
  constexpr size_t kRowSize = 50000;
  constexpr size_t kRowCount = kPageCount * kPageSize / kRowSize;
  for (size_t row = 0; row < kRowCount; ++row) {
    for (size_t column = 0; column < 6000; column += 1000) read_byte(0, row * kRowSize + column);
  }
  EXPECT_LT(node_.get_state().fetch_count, kRowCount / 8);
  EXPECT_LT(count_held_pages(), 5 * kRowCount);
}

TEST_F(Adaptation, ColumnDoesNotContinueAStreamThatOvershot) {
  write_pages(0, 1500, 1);
  commit_remote_pages(1500, 4096, 2);
  wait_barrier();
  const size_t previous_count = node_.get_state().fetched_page_count;
  read_pages(0, kPageCount, 16);
  EXPECT_LT(node_.get_state().fetched_page_count - previous_count, kPageCount / 8);
}

TEST_F(Adaptation, GapsBetweenRowsThatOthersHaveWrittenAreFetchedInBatches) {
  constexpr size_t kRowPageCount = 53;
  constexpr size_t kRowCount = kPageCount / kRowPageCount;
  const auto read_row_starts = [&] {
    for (size_t row = 0; row < kRowCount; ++row)
      read_pages(row * kRowPageCount, row * kRowPageCount + 28);
  };
  read_row_starts();
  commit_remote_pages(0, kPageCount, 1);
  wait_barrier();
  read_row_starts();
  const size_t previous_count = node_.get_state().fetch_count;
  read_pages(0, kRowCount * kRowPageCount);
  EXPECT_LT(node_.get_state().fetch_count - previous_count, kRowCount / 3);
}

TEST_F(Adaptation, StreamThatFillsTheGapsOfAStripEndsWithIt) {
  constexpr size_t kRowPageCount = 53;
  constexpr size_t kStripEnd = 120 * kRowPageCount;
  for (size_t page = 0; page < kStripEnd; page += kRowPageCount) read_pages(page, page + 28);
  wait_barrier();
  const size_t strided_count = node_.get_state().fetched_page_count;
  read_pages(0, kStripEnd + 40 * kRowPageCount);
  EXPECT_LT(strided_count, kStripEnd * 2 / 3);
  EXPECT_LT(node_.get_state().fetched_page_count, kStripEnd + 60 * kRowPageCount);
}

TEST_F(Adaptation, InvalidatedColumnIsFetchedInBatches) {
  read_pages(0, 4096, 8);
  commit_remote_pages(0, 4096, 1);
  wait_barrier();
  const NodeState before = node_.get_state();
  read_pages(0, 4096, 8);
  EXPECT_EQ(node_.get_state().fetched_page_count - before.fetched_page_count, 4096 / 8);
  EXPECT_LT(node_.get_state().fetch_count - before.fetch_count, 16);
}

TEST_F(Adaptation, RefetchesProbeRarelyButDropUnusedPages) {
  read_pages(0, 4096, 4);
  for (uint8_t step = 1; step <= 12; ++step) {
    commit_remote_pages(0, 8192, step);
    wait_barrier();
    fault_count_ = 0;
    read_pages(0, 4096, 8);
    EXPECT_TRUE(step > 4 || fault_count_ < 16) << fault_count_ << " faults in step " << int{step};
  }
  EXPECT_EQ(count_pages(node_.get_state().held_pages.at(BlockId{10})), kPagesPerBlock / 8);
}

TEST_F(Adaptation, ColumnThatAnAcquireInvalidatedIsRestoredByFewFaults) {
  write_pages(0, kPageCount, 1, 27);
  commit_remote_pages(0, kPageCount, 2);
  worker_.acquire_lock(kLock);
  worker_.release_lock(kLock);
  node_.access_state([](NodeState& state) { state.refreshes_pages = true; });
  commit_remote_pages(0, kPageCount, 3);
  wait_barrier();
  fault_count_ = 0;
  for (size_t page = 0; page < kPageCount; page += 27) {
    ASSERT_EQ(read_byte(page) + read_byte(page, 1), 4) << page;
  }
  EXPECT_LE(fault_count_, 4);
}

TEST_F(Adaptation, RandomFirstReadsFetchWholeExtents) {
  std::mt19937 generator(1);
  for (size_t index = 0; index < kPageCount; ++index) read_byte(generator() % kPageCount);
  EXPECT_LT(node_.get_state().fetch_count, kPageCount / 16);
}

TEST_F(Adaptation, RandomlyWrittenExtentsAreRefreshedUntilTheAccessesEnd) {
  constexpr size_t kArrayPageCount = 2 * kPagesPerExtent;
  node_.access_state([](NodeState& state) { state.refreshes_pages = true; });
  std::mt19937 generator(1);
  const auto run_step = [&](uint8_t step, size_t write_count) {
    for (size_t index = 0; index < write_count; ++index) {
      get_byte(generator() % kArrayPageCount) = step;
    }
    commit_remote_pages(0, kArrayPageCount, step);
    wait_barrier();
  };
  run_step(1, kArrayPageCount / 16);
  const size_t fetch_count = node_.get_state().fetch_count;
  for (uint8_t step = 2; step <= 20; ++step) run_step(step, kArrayPageCount / 16);
  EXPECT_EQ(node_.get_state().fetch_count, fetch_count);
  EXPECT_EQ(read_byte(kArrayPageCount - 1, 1), 20);
  for (uint8_t step = 21; step <= 140; ++step) run_step(step, 0);
  EXPECT_EQ(count_held_pages(), 0);
}

TEST_F(Adaptation, RandomCriticalSectionsFetchNoExtent) {
  constexpr size_t kSectionCount = 32;
  std::mt19937 generator(1);
  for (size_t section = 0; section < kSectionCount; ++section) {
    worker_.acquire_lock(kLock);
    get_byte(generator() % kPagesPerExtent) = 1;
    worker_.release_lock(kLock);
  }
  EXPECT_LT(count_held_pages(), 2 * kSectionCount);
}

TEST_F(Adaptation, SmallCriticalSectionFetchesOnlyItsPage) {
  read_pages(0, kPagesPerBlock, 2);
  commit_remote_pages(0, kPagesPerBlock, 1);
  worker_.acquire_lock(kLock);
  const size_t previous_count = node_.get_state().fetched_page_count;
  EXPECT_EQ(read_byte(20, 1), 1);
  EXPECT_EQ(node_.get_state().fetched_page_count - previous_count, 1);
  worker_.release_lock(kLock);
}

TEST_F(Adaptation, OnlyTheUsedRowsOfANeighbourStayResident) {
  node_.access_state([](NodeState& state) { state.refreshes_pages = true; });
  read_pages(0, 2048);
  for (uint8_t step = 1; step <= 8; ++step) {
    commit_remote_pages(1024, kPageCount / 2, step);
    wait_barrier();
    read_pages(0, 1024 + 20);
    EXPECT_EQ(read_byte(1024 + 19, 1), step);
  }
  EXPECT_LE(count_held_pages(), 1024 + 22);
}

TEST_F(Adaptation, InvalidPagesThatAreNotFetchedAgainAreDropped) {
  write_pages(0, 1024, 1);
  wait_barrier();
  commit_remote_pages(0, kPageCount / 4, 1);
  for (int barrier = 0; barrier < 20; ++barrier) wait_barrier();
  EXPECT_EQ(count_held_pages(), 0);
}

class Eviction : public Adaptation {
 protected:
  static constexpr size_t kLimitPageCount = 1024;
  Eviction() : Adaptation(kLimitPageCount * kPageSize) {}
};

TEST_F(Eviction, CleanPagesAreEvictedAndDirtyPagesKept) {
  commit_remote_pages(0, kPageCount, 5);
  write_pages(0, 200, 6);
  for (size_t page = 0; page < kPageCount; ++page) ASSERT_EQ(read_byte(page, 1), 5) << page;
  EXPECT_LE(count_held_pages(), kLimitPageCount);
  wait_barrier();
  EXPECT_EQ(read_committed_byte(199), 6);
}

TEST_F(Eviction, DiffsBeyondTheLimitFailTheBarrierAndAreNotCommitted) {
  // Strided first writes are not streamed, so the diffs appear only at the barrier.
  for (size_t page = 3 * kLimitPageCount * 3 / 4; page > 0; page -= 3) {
    for (size_t offset = 0; offset < kPageSize; ++offset) get_byte(page, offset) = offset | 1;
  }
  EXPECT_THAT([this] { wait_barrier(); },
              ::testing::ThrowsMessage<WorkerError>(::testing::HasSubstr("--memory-limit")));
  EXPECT_EQ(read_committed_byte(3), 0);
}

}  // namespace
}  // namespace tidemark::test
