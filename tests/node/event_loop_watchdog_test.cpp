#include "node/runtime/event_loop_watchdog.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class EventLoopWatchdogTest : public testing::Test {
 protected:
  // Takes samples for `duration`, and increments `counter`, unless it is null, before each.
  EventLoopState sample_for(std::chrono::nanoseconds duration, uint64_t* counter = nullptr) {
    EventLoopState state{};
    for (; duration > 0s; duration -= 25ms) {
      if (counter != nullptr) ++*counter;
      state = watchdog_.record_sample(counters_, 25ms, 5s);
    }
    return state;
  }

  EventLoopCounters counters_;
  EventLoopWatchdog watchdog_;
};

TEST_F(EventLoopWatchdogTest, HandlerWithProgressIsBusyAtAnyLength) {
  EXPECT_EQ(sample_for(10s, &counters_.tick_count), EventLoopState::responsive);
  EXPECT_EQ(sample_for(1h, &counters_.progress_count), EventLoopState::busy);
  EXPECT_EQ(sample_for(200ms, &counters_.tick_count), EventLoopState::busy);
  EXPECT_EQ(sample_for(1s, &counters_.tick_count), EventLoopState::responsive);
}

TEST_F(EventLoopWatchdogTest, HangBeginsAtTheTimeoutAndEndsWithProgress) {
  EXPECT_EQ(sample_for(4975ms), EventLoopState::busy);
  EXPECT_EQ(sample_for(25ms), EventLoopState::hung);
  EXPECT_EQ(sample_for(25ms, &counters_.progress_count), EventLoopState::busy);
}

TEST_F(EventLoopWatchdogTest, PauseOfTheProcessIsNoHang) {
  EXPECT_EQ(watchdog_.record_sample(counters_, 1h, 5s), EventLoopState::responsive);
}

TEST(HangTimeoutTest, GrowsWithTheFailureTimeoutAndWithMemory) {
  EXPECT_EQ(compute_hang_timeout(500ms, 0), 5s);
  EXPECT_EQ(compute_hang_timeout(30s, 0), 30s);
  EXPECT_EQ(compute_hang_timeout(2s, uint64_t{1000} << 20), 7s);
}

}  // namespace
}  // namespace tidemark
