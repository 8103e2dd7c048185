// A sweep that changes a short range of each page, as a column strip does, gets compact twins.
#include <random>
#include <thread>

#include "worker/worker_fixture.h"

namespace tidemark::test {
namespace {

// The parameter is NodeState::refreshes_pages.
class CompactTwins : public WorkerFixture, public ::testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kStripSize = 200;
  // A sweep of this many pages exceeds the stager's backlog, so its first pages are staged.
  static constexpr size_t kSweptPageCount = 3 * kPageCount / 4;

  explicit CompactTwins(uint64_t memory_limit_bytes = uint64_t{1} << 30)
      : WorkerFixture(memory_limit_bytes) {
    node_.access_state([](NodeState& state) { state.refreshes_pages = GetParam(); });
    // Zero pages have no private twins.
    for (size_t page = 0; page < kPageCount; ++page) commit_remote_byte(page, get_offset(page), 1);
    wait_barrier();
  }

  static size_t get_offset(size_t page) { return page * 131 % (kPageSize - kStripSize + 1); }
  void write_strip(size_t page, uint8_t value) {
    for (size_t index = 0; index < kStripSize; ++index)
      get_byte(page, get_offset(page) + index) = value;
  }
  void write_strips(uint8_t value, size_t first_page = 0) {
    for (size_t index = 0; index < kSweptPageCount; ++index) write_strip(first_page + index, value);
  }
};

class CompactTwinsAtTheLimit : public CompactTwins {
 protected:
  // The pages of a sweep do not fit with whole twins.
  CompactTwinsAtTheLimit() : CompactTwins(7 * kSweptPageCount * kPageSize / 4) {}
};

INSTANTIATE_TEST_SUITE_P(Refreshes, CompactTwins, ::testing::Bool());
INSTANTIATE_TEST_SUITE_P(Refreshes, CompactTwinsAtTheLimit, ::testing::Bool());

TEST_P(CompactTwinsAtTheLimit, SweepsFitIntoLessThanTwiceTheirPages) {
  // The later sweeps also find clean pages of the previous ones in the view.
  for (const size_t first_page : {size_t{0}, kPageCount - kSweptPageCount, size_t{0}}) {
    const auto value = static_cast<uint8_t>(read_byte(kPageCount / 2, get_offset(kPageCount / 2)));
    write_strips(value + 1, first_page);
    wait_barrier();
    for (size_t page = first_page; page < first_page + kSweptPageCount; page += 7)
      ASSERT_EQ(read_committed_byte(page, get_offset(page) + kStripSize - 1), value + 1) << page;
  }
}

TEST_P(CompactTwins, I4RestoredBytesOfAStagedPageAreNotCommitted) {
  write_strips(2);
  for (size_t page = 0; page < kPagesPerExtent; ++page) {
    const size_t offset = get_offset(page);
    get_byte(page, offset) = 1;
    get_byte(page, offset + kStripSize - 1) = 0;
    commit_remote_byte(page, offset, 3);
    commit_remote_byte(page, offset + kStripSize - 1, 4);
  }
  wait_barrier();
  for (size_t page = 0; page < kPagesPerExtent; ++page) {
    const size_t offset = get_offset(page);
    ASSERT_EQ(read_committed_byte(page, offset), 3) << page;
    ASSERT_EQ(read_committed_byte(page, offset + 1), 2) << page;
    ASSERT_EQ(read_committed_byte(page, offset + kStripSize - 1), 4) << page;
  }
}

TEST_P(CompactTwins, I4StagedPageMergesRemoteBytesAndDoesNotCommitThem) {
  const auto get_remote_offset = [](size_t page) {
    return (get_offset(page) + kStripSize) % kPageSize;
  };
  write_strips(2);
  for (size_t page = 0; page < kPagesPerExtent; ++page)
    commit_remote_byte(page, get_remote_offset(page), 3);
  worker_.acquire_lock(kLock);
  for (size_t page = 0; page < kPagesPerExtent; ++page) {
    ASSERT_EQ(read_byte(page, get_remote_offset(page)), 3) << page;
    ASSERT_EQ(read_byte(page, get_offset(page)), 2) << page;
    get_byte(page, get_offset(page) + 1) = 5;
    commit_remote_byte(page, get_remote_offset(page), 4);
  }
  worker_.release_lock(kLock);
  for (size_t page = 0; page < kPagesPerExtent; ++page) {
    ASSERT_EQ(read_committed_byte(page, get_offset(page)), 2) << page;
    ASSERT_EQ(read_committed_byte(page, get_offset(page) + 1), 5) << page;
    ASSERT_EQ(read_committed_byte(page, get_remote_offset(page)), 4) << page;
  }
}

TEST_P(CompactTwins, OtherThreadsMayWriteThePagesThatASweepHasLeft) {
  constexpr size_t kRevisitedPageCount = kPagesPerExtent;
  const auto get_thread_offset = [](size_t page, size_t thread_index) {
    return (get_offset(page) + kStripSize + thread_index) % kPageSize;
  };
  std::array<std::array<uint8_t, kRevisitedPageCount>, 2> models{};
  std::vector<std::jthread> threads(models.size());
  for (size_t index = 0; index < models.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop) {
      for (std::mt19937 random(index); !stop.stop_requested(); std::this_thread::yield()) {
        const size_t page = random() % kRevisitedPageCount;
        ASSERT_EQ(read_byte(page, get_thread_offset(page, index)), models[index][page]) << page;
        get_byte(page, get_thread_offset(page, index)) = models[index][page] = random() % 2;
      }
    });
  }
  for (const uint8_t value : {2, 3, 4}) {
    write_strips(value);
    wait_barrier();
  }
  threads.clear();
  wait_barrier();
  for (size_t page = 0; page < kRevisitedPageCount; ++page) {
    ASSERT_EQ(read_committed_byte(page, get_offset(page)), 4) << page;
    for (size_t index = 0; index < models.size(); ++index)
      ASSERT_EQ(read_committed_byte(page, get_thread_offset(page, index)), models[index][page]);
  }
}

}  // namespace
}  // namespace tidemark::test
