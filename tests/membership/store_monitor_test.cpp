#include "membership/store/store_monitor.h"

#include <gmock/gmock.h>

#include "membership/directory_test.h"
#include "membership/store/directory_store.h"

namespace tidemark::membership {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Optional;

using StoreFaultTest = DirectoryTest;

TEST_F(StoreFaultTest, FindsUnsharedAndDeletedDirectory) {
  DirectoryStore store(get_store_directory());
  ASSERT_TRUE(store.compare_and_swap(0, "first"));
  EXPECT_EQ(find_store_fault(store, 1), std::nullopt);
  DirectoryStore unshared_store(get_store_directory().replace_filename("other"));
  EXPECT_THAT(find_store_fault(unshared_store, 1), Optional(HasSubstr("version 0")));
  remove_all(get_store_directory());
  EXPECT_THAT(find_store_fault(store, 1), Optional(HasSubstr("is not a directory")));
}

TEST(StoreMonitor, WarnsOnceAfterTwoFailedChecksAndReportsTheReturn) {
  StoreMonitor monitor(NodeId{0}, 3);
  EXPECT_EQ(monitor.record_check(0s, "election"), std::nullopt);
  EXPECT_EQ(monitor.get_fault(), "election");
  EXPECT_EQ(monitor.record_check(1s, std::nullopt), std::nullopt);
  EXPECT_EQ(monitor.record_check(3s, "full"), std::nullopt);
  EXPECT_THAT(monitor.record_check(4s, "full"), Optional(HasSubstr("may end the job: full")));
  EXPECT_EQ(monitor.record_check(6s, "full"), std::nullopt);
  EXPECT_THAT(monitor.record_check(8s, std::nullopt), Optional(HasSubstr("again")));
  EXPECT_EQ(monitor.get_fault(), std::nullopt);
}

TEST(StoreMonitor, LargeJobChecksFourTimesPerSecond) {
  constexpr uint32_t kNodeCount = 1000;
  std::vector<unsigned> check_counts(600);
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    StoreMonitor monitor(NodeId{node}, kNodeCount);
    for (size_t second = 0; second < check_counts.size(); ++second) {
      if (!monitor.start_due_check((second + 1) * 1s)) continue;
      ++check_counts[second];
      monitor.record_check((second + 1) * 1s, std::nullopt);
    }
  }
  EXPECT_THAT(check_counts, testing::Each(4));
}

}  // namespace
}  // namespace tidemark::membership
