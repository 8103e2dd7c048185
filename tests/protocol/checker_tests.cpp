// Gives the history checker short histories that are known to be right or wrong.
#include <gmock/gmock.h>

#include "simulator/history_checker.h"

namespace tidemark::simulator {
namespace {

using testing::StartsWith;

constexpr LockId kLock{7};

class History : public testing::Test {
 protected:
  History() {
    for (const Rank rank : {Rank{0}, Rank{1}}) {
      checker_.check_reply(checker_.add_process(rank), Initialized{});
    }
  }

  void acquire_lock(ProcessIndex process, tdm_status status = TDM_OK) {
    checker_.record_request(process, AcquireRequest{kLock});
    checker_.check_reply(process, Granted{status});
    checker_.finish_acquire(process);
  }
  void request_release(ProcessIndex process) {
    checker_.record_request(process, CommitRequest{CommitKind::release, kLock});
  }
  void release_lock(ProcessIndex process) {
    request_release(process);
    checker_.check_reply(process, Committed{});
  }
  // Process 0 acquires the lock and writes 5 to both cells.
  void write_under_lock() {
    acquire_lock(0);
    memory_.record_write(0, 0, 5);
    memory_.record_write(0, 1, 5);
  }

  EventLoop loop_{1, nullptr};
  Program program_{.cells = {{0, 0}, {0, 8}}, .ranks = {{}, {}}};
  HistoryChecker checker_{loop_, program_};
  MemoryModel& memory_ = checker_.get_memory_model();
};

TEST_F(History, AcceptsAStaleReadOnlyBeforeTheAcquire) {
  write_under_lock();
  release_lock(0);
  memory_.check_read(1, 0, 0);
  memory_.check_read(1, 0, 5);
  EXPECT_EQ(loop_.get_violation(), "");
  acquire_lock(1);
  memory_.check_read(1, 0, 0);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P2"));
}

TEST_F(History, RejectsBytesThatNoOneWrote) {
  write_under_lock();
  release_lock(0);
  memory_.check_read(1, 0, 6);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P3"));
}

TEST_F(History, RejectsAReadOfAnUncommittedWrite) {
  write_under_lock();
  memory_.check_read(1, 0, 5);
  EXPECT_THAT(loop_.get_violation(), StartsWith("I1"));
}

TEST_F(History, RejectsAPartialInterval) {
  write_under_lock();
  request_release(0);
  checker_.fence_process(0);
  acquire_lock(1, TDM_OWNER_DIED);
  memory_.check_read(1, 0, 0);
  EXPECT_EQ(loop_.get_violation(), "");
  memory_.check_read(1, 1, 5);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P4"));
}

TEST_F(History, RejectsTheAcknowledgementOfADiscardedInterval) {
  write_under_lock();
  request_release(0);
  checker_.fence_process(0);
  acquire_lock(1, TDM_OWNER_DIED);
  memory_.check_read(1, 0, 0);
  checker_.check_reply(0, Committed{});
  EXPECT_THAT(loop_.get_violation(), StartsWith("P1"));
}

// Process 1 is protected, and reads what process 0 has released without an acknowledgement.
class EarlyReleaseHistory : public History {
 protected:
  EarlyReleaseHistory() {
    checker_.allow_early_releases();
    checker_.record_request(1, CheckpointRequest{});
    write_under_lock();
    request_release(0);
    acquire_lock(1);
    memory_.check_read(1, 0, 5);
  }

  void discard_release() {
    checker_.fence_process(0);
    memory_.resolve_interval({0, 1}, false, "the end of a replay");
  }
};

TEST_F(EarlyReleaseHistory, AcceptsALossThatOnlyFailedProcessesHaveSeen) {
  checker_.fence_process(1);
  discard_release();
  EXPECT_EQ(loop_.get_violation(), "");
}

TEST_F(EarlyReleaseHistory, RejectsALossThatASurvivorHasSeen) {
  discard_release();
  EXPECT_THAT(loop_.get_violation(), StartsWith("I1"));
}

TEST_F(EarlyReleaseHistory, RejectsALossThatPrecedesAnOutput) {
  checker_.record_request(1, OutputRequest{});
  checker_.check_reply(1, Acknowledged{});
  checker_.fence_process(1);
  discard_release();
  EXPECT_THAT(loop_.get_violation(), StartsWith("P1"));
}

TEST_F(EarlyReleaseHistory, RejectsALossThatPrecedesACommit) {
  release_lock(1);
  checker_.fence_process(1);
  discard_release();
  EXPECT_THAT(loop_.get_violation(), StartsWith("P1"));
}

TEST_F(History, RejectsTwoHolders) {
  acquire_lock(0);
  acquire_lock(1);
  EXPECT_THAT(loop_.get_violation(), StartsWith("mutual exclusion"));
}

TEST_F(History, RequiresOwnerDiedAfterAFailure) {
  acquire_lock(0);
  checker_.fence_process(0);
  acquire_lock(1);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P4"));
}

TEST_F(History, RejectsOwnerDiedWithoutAFailure) {
  acquire_lock(1, TDM_OWNER_DIED);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P4"));
}

TEST_F(History, RejectsASecondReportOfAHolderAndAWaiterThatFailedTogether) {
  const ProcessIndex waiter = checker_.add_process(Rank{0});
  acquire_lock(0);
  checker_.record_request(waiter, AcquireRequest{kLock});
  checker_.record_request(1, AcquireRequest{kLock});
  checker_.fence_process(0);
  checker_.fence_process(waiter);
  checker_.record_new_epoch();
  checker_.check_reply(1, Granted{TDM_OWNER_DIED});
  checker_.finish_acquire(1);
  release_lock(1);
  EXPECT_EQ(loop_.get_violation(), "");
  checker_.record_new_epoch();
  acquire_lock(1, TDM_OWNER_DIED);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P4"));
}

// The second grant is decided between two failures, before the first release is acknowledged.
TEST_F(History, AcceptsOneReportOfAFailureThatFollowsTheDecisionOfAGrant) {
  const ProcessIndex waiter = checker_.add_process(Rank{0});
  const auto fail_another_waiter = [&] {
    const ProcessIndex process = checker_.add_process(Rank{0});
    checker_.record_request(process, AcquireRequest{kLock});
    checker_.fence_process(process);
    checker_.record_new_epoch();
  };
  acquire_lock(0);
  checker_.fence_process(0);
  checker_.record_new_epoch();
  acquire_lock(1, TDM_OWNER_DIED);
  request_release(1);
  checker_.record_request(waiter, AcquireRequest{kLock});
  fail_another_waiter();
  checker_.check_reply(1, Committed{});
  fail_another_waiter();
  checker_.check_reply(waiter, Granted{TDM_OWNER_DIED});
  checker_.finish_acquire(waiter);
  release_lock(waiter);
  acquire_lock(1, TDM_OWNER_DIED);
  release_lock(1);
  EXPECT_EQ(loop_.get_violation(), "");
  acquire_lock(1, TDM_OWNER_DIED);
  EXPECT_THAT(loop_.get_violation(), StartsWith("P4"));
}

TEST_F(History, RejectsABarrierThatCompletesEarly) {
  checker_.record_request(0, CommitRequest{CommitKind::barrier});
  checker_.check_reply(0, Committed{});
  checker_.check_reply(0, Granted{.barrier_count = 1});
  EXPECT_THAT(loop_.get_violation(), testing::EndsWith("before rank 1 arrived"));
}

}  // namespace
}  // namespace tidemark::simulator
