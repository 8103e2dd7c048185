#include "worker/restart/split_barrier_tracker.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

class SplitBarrierRestart : public testing::Test {
 protected:
  tdm_position* get_position(size_t index) {
    return reinterpret_cast<tdm_position*>(pages_.at(index).data());
  }

  // Another process marks barrier 7 with position 0, and `tracker_` starts after that barrier.
  // If `spans_steps`, its loop begins with the second half.
  void restart_after_arrival(uint64_t next_phase, bool spans_steps = true) {
    SplitBarrierTracker predecessor;
    predecessor.add_position(get_position(0), 0);
    if (spans_steps) predecessor.end_repetition();
    *get_position(0) = {1, 0};
    predecessor.advance_step(get_position(0));
    *get_position(0) = {3, next_phase};
    ASSERT_TRUE(predecessor.mark_arrival(6));
    tracker_.add_position(get_position(0), 7);
  }

  alignas(4096) std::array<std::array<uint64_t, 512>, 2> pages_{};
  SplitBarrierTracker tracker_;
};

TEST_F(SplitBarrierRestart, ArrivalThatEndedItsStepRepeatsUntilTheSecondHalf) {
  restart_after_arrival(0);
  EXPECT_TRUE(tracker_.record_read());
  tracker_.begin_phase(get_position(0), 0, /*should_run=*/true);
  EXPECT_TRUE(tracker_.record_read());
  tracker_.end_repetition();
  EXPECT_FALSE(tracker_.record_read());
  tracker_.end_repetition();
  EXPECT_NO_THROW(tracker_.prepare_commit());
}

TEST_F(SplitBarrierRestart, HalvesAtTheEndOfALoopAreNotRepeated) {
  restart_after_arrival(0, /*spans_steps=*/false);
  tracker_.begin_phase(get_position(0), 0, /*should_run=*/true);
  EXPECT_FALSE(tracker_.record_read());
  EXPECT_NO_THROW(tracker_.prepare_commit());
}

TEST_F(SplitBarrierRestart, ReadBeforeAnUnexpectedSecondHalfIsRefused) {
  restart_after_arrival(0, /*spans_steps=*/false);
  tracker_.record_read();
  tracker_.end_repetition();
  EXPECT_THROW(tracker_.prepare_commit(), std::invalid_argument);
}

TEST_F(SplitBarrierRestart, ReadWithoutTheExpectedSecondHalfIsRefused) {
  restart_after_arrival(0);
  tracker_.record_read();
  EXPECT_THROW(tracker_.prepare_commit(), std::invalid_argument);
}

TEST_F(SplitBarrierRestart, ReleasesBeforeTheSkippedArrivalKeepItsMark) {
  restart_after_arrival(2, /*spans_steps=*/false);
  tracker_.record_read();
  tracker_.prepare_commit(/*is_read_only=*/true);
  tracker_.begin_phase(get_position(0), 0, /*should_run=*/false);
  tracker_.end_repetition();
  tracker_.prepare_commit(/*is_read_only=*/true);
  tracker_.begin_phase(get_position(0), 1, /*should_run=*/false);
  EXPECT_TRUE(tracker_.record_read());
}

TEST_F(SplitBarrierRestart, ReadAfterTheSecondHalfOfAnEarlierLoopIsRefused) {
  *get_position(1) = {5, 0};
  tracker_.add_position(get_position(1), 7);
  restart_after_arrival(0);
  tracker_.end_repetition();
  tracker_.begin_phase(get_position(0), 0, /*should_run=*/true);
  tracker_.record_read();
  tracker_.end_repetition();
  EXPECT_THROW(tracker_.prepare_commit(), std::invalid_argument);
}

TEST_F(SplitBarrierRestart, EveryReadAfterAnUnmarkedArrivalIsRefusedUntilTheNextCommit) {
  SplitBarrierTracker predecessor;
  predecessor.add_position(get_position(0), 0);
  *get_position(0) = {3, 1};
  predecessor.record_unmarked_arrival(6);
  for (const bool has_committed : {false, true}) {
    SplitBarrierTracker tracker;
    tracker.add_position(get_position(0), 7);
    tracker.prepare_commit(/*is_read_only=*/!has_committed);
    tracker.record_read();
    if (has_committed) {
      EXPECT_NO_THROW(tracker.prepare_commit());
    } else {
      EXPECT_THROW(tracker.prepare_commit(), std::invalid_argument);
    }
  }
}

}  // namespace
}  // namespace tidemark
