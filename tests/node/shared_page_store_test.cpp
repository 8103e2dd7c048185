#include "node/pages/shared_page_store.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

namespace tidemark {
namespace {

size_t get_allocated_size(const SharedPageStore& store) {
  struct stat status {};
  EXPECT_EQ(::fstat(store.get_descriptor(), &status), 0);
  return status.st_blocks * S_BLKSIZE;
}

TEST(SharedPageStore, AllocatesOnlyTheStoredPagesOfAnIncompleteHugePage) {
  constexpr uint32_t kStoredBlockCount = kHugePageSize / kBlockSize - 1;
  SharedPageStore store(1);
  store.attach_worker(Rank{0}, create_memory_file("view", kHugePageSize));
  for (uint32_t block = 0; block < kStoredBlockCount; ++block)
    store.copy_worker_pages(Rank{0}, {BlockId{block}, kAllPages});
  store.finish_pending_diffs();
  EXPECT_GE(get_allocated_size(store), kStoredBlockCount * kBlockSize);
  EXPECT_LT(get_allocated_size(store), kHugePageSize);
}

// Plays the worker's part for the first page of block 0.
class DeferredCopyTest : public testing::Test {
 protected:
  DeferredCopyTest() {
    EXPECT_TRUE(BeforeImageArea::extend_file(file_.get()));
    store_.attach_worker(Rank{0}, FileDescriptor(::dup(file_.get())));
    record_.preserved_pages = kPage.pages;
  }

  void write_page(uint8_t value) {
    if (record_.saved_pages == 0) std::memcpy(area_.get_slot(0), view_.data(), kPageSize);
    record_.saved_pages = kPage.pages;
    std::memset(view_.data(), value, kPageSize);
  }
  void acknowledge_commit() { store_.copy_worker_pages(Rank{0}, kPage); }
  void close_interval() {
    record_.saved_pages = 0;
    ++record_.removal_count;
  }
  void commit_page(uint8_t value) {
    write_page(value);
    acknowledge_commit();
    close_interval();
  }
  int read_replica() { return std::to_integer<int>(*store_.get_block(Area::replica, kPage.block)); }

  static constexpr PageSet kPage{BlockId{0}, 1};
  FileDescriptor file_ = create_memory_file("view", kHugePageSize);
  Mapping view_{kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get()};
  BeforeImageArea area_{file_.get(), PROT_READ | PROT_WRITE};
  BeforeImageRecord& record_ = area_.get_record(kPage.block);
  SharedPageStore store_{1};
};

TEST_F(DeferredCopyTest, HidesUncommittedWrites) {
  commit_page(1);
  write_page(2);
  EXPECT_EQ(read_replica(), 1);
}

TEST_F(DeferredCopyTest, IgnoresTheBeforeImageOfAnAcknowledgedCommit) {
  commit_page(1);
  write_page(2);
  acknowledge_commit();
  EXPECT_EQ(read_replica(), 2);
}

TEST_F(DeferredCopyTest, KeepsTheLastCommitOfADetachedWorker) {
  commit_page(1);
  write_page(2);
  store_.detach_worker(Rank{0});
  EXPECT_EQ(read_replica(), 1);
}

TEST_F(DeferredCopyTest, DoesNotRestoreADiscardedPage) {
  commit_page(1);
  store_.discard_pages(Area::replica, kPage);
  EXPECT_EQ(read_replica(), 0);
}

TEST_F(DeferredCopyTest, FreesTheOutdatedPageAndTellsItsReaders) {
  commit_page(1);
  EXPECT_EQ(read_replica(), 1);
  const size_t allocated_size = get_allocated_size(store_);
  for (uint8_t value = 2; value <= 9; ++value) commit_page(value);
  EXPECT_LT(get_allocated_size(store_), allocated_size);
  EXPECT_NE(store_.get_discard_count(kPage.block), 0U);
  EXPECT_EQ(read_replica(), 9);
}

}  // namespace
}  // namespace tidemark
