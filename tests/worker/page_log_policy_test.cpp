#include "worker/memory/page_log_policy.h"

#include <gtest/gtest.h>

#include "common/pages.h"

namespace tidemark {
namespace {

constexpr size_t kPagesPerMebibyte = (size_t{1} << 20) / kPageSize;

// Returns the mebibytes that an interval logs of a scan of 48 GiB.
size_t scan_grid(PageLogPolicy& policy) {
  size_t size_mib = 0;
  for (; size_mib < 48 << 10 && !policy.is_checkpoint_cheaper(); ++size_mib) {
    policy.record_whole_pages(kPagesPerMebibyte);
    policy.record_fetched_pages(kPagesPerMebibyte);
  }
  return size_mib;
}

TEST(PageLogPolicy, ScanEndsThePageRecordsOfOnlyItsOwnInterval) {
  PageLogPolicy policy;
  policy.set_checkpoint_cost(8 << 20);
  EXPECT_EQ(scan_grid(policy), 257);
  policy.record_commit_checkpoint(4096 * kPagesPerMebibyte);
  policy.record_commit(0);
  // The next interval accesses the pages that have stayed in the view.
  policy.record_whole_pages(4096 * kPagesPerMebibyte);
  EXPECT_FALSE(policy.is_checkpoint_cheaper());
  EXPECT_EQ(scan_grid(policy), 257);
}

TEST(PageLogPolicy, ScanIsBoundedAtAnyCheckpointCost) {
  PageLogPolicy unknown_cost;
  EXPECT_EQ(scan_grid(unknown_cost), 257);
  PageLogPolicy large_image;
  large_image.set_checkpoint_cost(1000 << 20);
  EXPECT_EQ(scan_grid(large_image), 1001);
  PageLogPolicy other_thread;
  other_thread.avoid_checkpoints();
  EXPECT_EQ(scan_grid(other_thread), 4097);
}

}  // namespace
}  // namespace tidemark
