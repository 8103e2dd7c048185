// What the worker reads and commits, with and without pins and refreshes.
#include <random>
#include <thread>

#include "worker/worker_fixture.h"

namespace tidemark::test {
namespace {

class Coherence : public WorkerFixture,
                  public ::testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  Coherence() {
    node_.access_state(
        [](NodeState& state) { std::tie(state.pins_pages, state.refreshes_pages) = GetParam(); });
  }
};

INSTANTIATE_TEST_SUITE_P(PinsAndRefreshes, Coherence,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST_P(Coherence, I1StagedWriteIsCommittedByTheRelease) {
  get_byte(3, 5) = 9;
  worker_.acquire_lock(kLock);
  EXPECT_EQ(node_.get_state().stage_count, 1);
  EXPECT_EQ(node_.get_state().delta_page_count, std::get<0>(GetParam()) ? 1 : 0);
  EXPECT_EQ(read_committed_byte(3, 5), 0);
  worker_.release_lock(kLock);
  EXPECT_EQ(node_.get_state().stage_count, 1);
  EXPECT_EQ(read_committed_byte(3, 5), 9);
}

TEST_P(Coherence, WriteBackToTheOldValueSupersedesTheStagedDiff) {
  commit_remote_byte(0, 0, 1);
  get_byte(0) = 2;
  worker_.acquire_lock(kLock);
  get_byte(0) = 1;
  worker_.release_lock(kLock);
  EXPECT_EQ(read_committed_byte(0), 1);
}

TEST_P(Coherence, StoreOfAnUnchangedValueIsNotStaged) {
  get_byte(0) = 0;
  wait_barrier();
  EXPECT_EQ(node_.get_state().stage_count, 0);
}

TEST_P(Coherence, ReadFaultThatAnotherThreadHasServedOpensNoPage) {
  commit_remote_byte(0, 0, 1);
  wait_barrier();
  ASSERT_EQ(read_byte(0), 1);
  std::thread([&] {
    EXPECT_TRUE(worker_.handle_fault(const_cast<uint8_t*>(bytes_), /*is_known_write=*/false));
  }).join();
  const size_t fault_count = fault_count_;
  get_byte(0) = 2;
  EXPECT_GT(fault_count_, fault_count);
}

TEST_P(Coherence, I4DirtyPageMergesRemoteBytesAndDoesNotCommitThem) {
  commit_remote_byte(0, 9, 1);
  get_byte(0, 0) = 2;
  commit_remote_byte(0, 1, 3);
  worker_.acquire_lock(kLock);
  EXPECT_EQ(read_byte(0, 0), 2);
  EXPECT_EQ(read_byte(0, 1), 3);
  get_byte(0, 2) = 4;
  commit_remote_byte(0, 1, 5);
  worker_.release_lock(kLock);
  EXPECT_EQ(read_committed_byte(0, 0), 2);
  EXPECT_EQ(read_committed_byte(0, 1), 5);
  EXPECT_EQ(read_committed_byte(0, 2), 4);
}

TEST_P(Coherence, DiscardedSourceIsFetchedAgain) {
  commit_remote_byte(0, 0, 6);
  node_.access_state([](NodeState& state) { state.discarded_source_count = 2; });
  EXPECT_EQ(read_byte(0), 6);
  EXPECT_EQ(node_.get_state().fetch_count, 3);
}

TEST_P(Coherence, OtherThreadsFetchAndWriteWhileAGrantIsAwaited) {
  commit_remote_byte(1, 0, 8);
  node_.access_state([](NodeState& state) { state.delays_grants = true; });
  std::jthread waiter([this] { worker_.acquire_lock(kLock); });
  while (node_.get_state().grant_wait_count == 0) std::this_thread::yield();
  EXPECT_EQ(read_byte(1), 8);
  get_byte(1, 1) = 9;
  commit_remote_byte(1, 2, 10);
  node_.send_delayed_grant();
  waiter.join();
  EXPECT_EQ(read_byte(1, 2), 10);
  worker_.release_lock(kLock);
  EXPECT_EQ(read_committed_byte(1, 1), 9);
}

TEST_P(Coherence, RefusalFailsAllLaterCalls) {
  node_.refuse_requests({TDM_ERROR_UNAVAILABLE, "no replica"});
  const auto is_refusal = ::testing::ThrowsMessage<WorkerError>("no replica");
  EXPECT_THAT([this] { worker_.acquire_lock(kLock); }, is_refusal);
  EXPECT_THAT([this] { worker_.release_lock(kLock); }, is_refusal);
  EXPECT_THAT([this] { wait_barrier(); }, is_refusal);
  EXPECT_THAT([this] { worker_.map_region("other", 1); }, is_refusal);
  EXPECT_THAT([this] { worker_.handle_fault(const_cast<uint8_t*>(bytes_), false); }, is_refusal);
}

// Byte 0 of each page belongs to the main thread, byte 1 to a thread that never pauses for the
// synchronization calls, and byte 2 to a remote worker.
TEST_P(Coherence, RandomSweepsMatchAModel) {
  constexpr size_t kUsedPageCount = 3000;
  std::vector<std::array<uint8_t, 3>> model(kUsedPageCount);
  std::jthread concurrent_writer([&](const std::stop_token& stop) {
    for (size_t page = 0; !stop.stop_requested(); page = (page + 1) % kUsedPageCount) {
      ASSERT_EQ(read_byte(page, 1), model[page][1]) << page;
      get_byte(page, 1) = ++model[page][1];
      if (page % 64 == 0) std::this_thread::yield();
    }
  });
  std::mt19937 random(1);
  for (int round = 0; round < 150; ++round) {
    for (int count = 0; count < 20; ++count) {
      const size_t page = random() % kUsedPageCount;
      commit_remote_byte(page, 2, ++model[page][2]);
    }
    worker_.acquire_lock(kLock);
    for (int sweep = 0; sweep < 3; ++sweep) {
      const size_t stride = std::array{1, 1, 2, 7, -1}[random() % 5];
      for (size_t page = random() % kUsedPageCount; page < kUsedPageCount; page += stride) {
        ASSERT_EQ(read_byte(page, 0), model[page][0]) << page;
        ASSERT_EQ(read_byte(page, 2), model[page][2]) << page;
        get_byte(page, 0) = model[page][0] = random() % 2;
      }
    }
    if (round % 3 == 0) wait_barrier();
    worker_.release_lock(kLock);
  }
  concurrent_writer = {};
  wait_barrier();
  for (size_t page = 0; page < kUsedPageCount; ++page) {
    for (size_t offset = 0; offset < 3; ++offset) {
      ASSERT_EQ(read_committed_byte(page, offset), model[page][offset]) << page << " " << offset;
    }
  }
}

}  // namespace
}  // namespace tidemark::test
