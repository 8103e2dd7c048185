#include "node/pages/shared_page_store.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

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

}  // namespace
}  // namespace tidemark
