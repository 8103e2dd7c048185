// A worker's BeforeImages together with its node's SharedPageStore.
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <thread>

#include "node/pages/shared_page_store.h"
#include "snapshot/frozen_pages.h"
#include "worker/memory/before_images.h"

namespace tidemark {
namespace {

constexpr uint64_t kBaseAddress = 0x200000000000;
constexpr BlockId kBlock{0};

class DeferredCopyTest : public testing::Test {
 protected:
  void SetUp() override {
    images_.create_area();
    if (!images_.has_area()) GTEST_SKIP() << "the process has a ulimit -v or -f";
    store_.attach_worker(Rank{0}, FileDescriptor(::dup(space_.get_descriptor())));
  }

  void write_page(unsigned index, uint8_t value) {
    images_.save_pages({kBlock, get_page_bit(index)});
    std::memset(space_.get_alias(index), value, kPageSize);
    written_pages_ |= get_page_bit(index);
  }
  void request_commit(bool is_preserved = true) {
    images_.set_preservation({kBlock, written_pages_}, is_preserved);
  }
  void acknowledge_commit() {
    protocol_store_.copy_worker_pages(Rank{0}, {kBlock, std::exchange(written_pages_, 0)});
  }
  void close_interval() {
    images_.reset_block(kBlock, 0);
    images_.release_images();
    store_.finish_pending_diffs();
  }
  void commit_page(uint8_t value) {
    write_page(0, value);
    request_commit();
    acknowledge_commit();
    close_interval();
  }
  // Returns the value of all bytes of the page, or -1 if they differ.
  int read_replica(unsigned index = 0) {
    const std::span page(protocol_store_.get_block(Area::replica, kBlock) + index * kPageSize,
                         kPageSize);
    return std::ranges::count(page, page[0]) == kPageSize ? std::to_integer<int>(page[0]) : -1;
  }

  PageTable table_;
  AddressSpace space_{kBaseAddress};
  BeforeImages images_{table_, space_};
  SharedPageStore store_{1};
  CopyOnWriteStore protocol_store_{store_};
  PageMask written_pages_ = 0;
};

TEST_F(DeferredCopyTest, HidesTheWritesAfterTheFirstDeferral) {
  commit_page(1);
  write_page(0, 2);
  EXPECT_EQ(read_replica(), 1);
}

TEST_F(DeferredCopyTest, IgnoresTheBeforeImageOfAnAcknowledgedCommit) {
  commit_page(1);
  write_page(0, 2);
  request_commit();
  acknowledge_commit();
  EXPECT_EQ(read_replica(), 2);
}

TEST_F(DeferredCopyTest, KeepsTheLastCommitOfADetachedWorker) {
  commit_page(1);
  write_page(0, 2);
  store_.detach_worker(Rank{0});
  EXPECT_EQ(read_replica(), 1);
}

TEST_F(DeferredCopyTest, DoesNotRestoreADiscardedPage) {
  commit_page(1);
  store_.discard_pages(Area::replica, {kBlock, 1});
  EXPECT_EQ(read_replica(), 0);
}

TEST_F(DeferredCopyTest, FreesTheOutdatedPageAndTellsItsReaders) {
  commit_page(1);
  EXPECT_EQ(read_replica(), 1);
  const uint64_t allocated_size = measure_file(store_.get_descriptor());
  for (uint8_t value = 2; value <= 9; ++value) commit_page(value);
  EXPECT_LT(measure_file(store_.get_descriptor()), allocated_size);
  EXPECT_NE(store_.get_discard_count(kBlock), 0U);
  EXPECT_EQ(read_replica(), 9);
}

TEST_F(DeferredCopyTest, ReturnsTheAcknowledgedContentsAtEveryPointOfRandomIntervals) {
  constexpr unsigned kPageCount = 4;
  std::mt19937 generator(1);
  std::array<int, kPageCount> view{};
  std::array<int, kPageCount> committed{};
  const auto check_sometimes = [&] {
    if (generator() % 16 != 0) return;
    for (unsigned index = 0; index < kPageCount; ++index)
      EXPECT_EQ(read_replica(index), committed[index]);
  };
  for (int interval = 0; interval < 5000 && !HasFailure(); ++interval) {
    for (unsigned count = generator() % 3 + 1; count != 0; --count) {
      const unsigned index = generator() % kPageCount;
      write_page(index, view[index] = static_cast<uint8_t>(generator()));
      check_sometimes();
    }
    request_commit(generator() % 4 != 0);
    check_sometimes();
    acknowledge_commit();
    committed = view;
    check_sometimes();
    close_interval();
    check_sometimes();
  }
}

TEST_F(DeferredCopyTest, SnapshotLeavesDeferredPagesOutOfTheReplica) {
  for (unsigned index = 0; index < kPagesPerBlock; ++index) write_page(index, 1);
  request_commit();
  acknowledge_commit();
  close_interval();
  const uint64_t allocated_size = measure_file(store_.get_descriptor());
  const auto copy = protocol_store_.freeze_pages({{kBlock, kAllPages}}, 4)->take_copy();
  EXPECT_EQ(std::ranges::count(copy.value().contents.get_view(), std::byte{1}), kBlockSize);
  EXPECT_LT(measure_file(store_.get_descriptor()), allocated_size + kBlockSize / 2);
}

// A block mixes deferred pages with those of the replica, and the worker continues meanwhile.
TEST_F(DeferredCopyTest, SnapshotHasTheAcknowledgedContentsOfRandomIntervals) {
  constexpr unsigned kPageCount = 6;
  constexpr PageMask kSavedPages = 0b111011;
  std::mt19937 generator(1);
  std::array<uint8_t, kPageCount> view{};
  const auto run_interval = [&] {
    for (unsigned count = generator() % 4 + 1; count != 0; --count) {
      const unsigned index = generator() % kPageCount;
      write_page(index, view[index] = static_cast<uint8_t>(generator()));
    }
    request_commit(generator() % 4 != 0);
    acknowledge_commit();
    close_interval();
  };
  for (int snapshot = 0; snapshot < 1000 && !HasFailure(); ++snapshot) {
    run_interval();
    if (generator() % 8 == 0) read_replica();
    std::vector<std::byte> expected;
    for_each_page(kSavedPages, [&](unsigned index) {
      expected.insert(expected.end(), kPageSize, std::byte{view[index]});
    });
    const auto frozen_pages = protocol_store_.freeze_pages({{kBlock, kSavedPages}}, 4);
    for (unsigned count = generator() % 3; count != 0; --count) run_interval();
    const auto copy = frozen_pages->take_copy();
    EXPECT_TRUE(std::ranges::equal(copy.value().contents.get_view(), expected)) << snapshot;
  }
}

TEST_F(DeferredCopyTest, CopiesWhileTheWorkerClosesAnIntervalAndWritesAgain) {
  const auto write_block = [this](uint8_t value) {
    for (unsigned index = kPagesPerBlock; index-- != 0;) write_page(index, value);
  };
  for (uint8_t value = 1; value < 200; value += 2) {
    // The first commit after a read is copied at once.
    write_block(value);
    request_commit();
    acknowledge_commit();
    close_interval();
    write_block(value + 1);
    request_commit();
    acknowledge_commit();
    std::jthread worker([&] {
      images_.reset_block(kBlock, 0);
      images_.release_images();
      write_block(0);
    });
    for (unsigned index = 0; index < kPagesPerBlock; ++index)
      ASSERT_EQ(read_replica(index), value + 1);
  }
}

}  // namespace
}  // namespace tidemark
