#include "node/runtime/outage_monitor.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class OutageMonitorTest : public testing::Test {
 protected:
  bool run_tick(OutageMonitor::Clock::duration elapsed, const std::optional<std::string>& reason) {
    monitor_.advance_time(now_ += elapsed);
    return monitor_.check_outage(reason, /*is_starting=*/true);
  }

  OutageMonitor monitor_{NodeId{0}, 3s, 1s};
  OutageMonitor::Clock::time_point now_ = OutageMonitor::Clock::now();
};

TEST_F(OutageMonitorTest, OnlyAnUninterruptedOutageReachesTheTimeout) {
  for (int outage_index = 0; outage_index < 2; ++outage_index) {
    EXPECT_FALSE(run_tick(1s, std::nullopt));
    EXPECT_FALSE(run_tick(1s, "first reason"));
    EXPECT_FALSE(run_tick(1s, "second reason"));
  }
  EXPECT_TRUE(run_tick(1s, "second reason"));
}

TEST_F(OutageMonitorTest, PauseCountsAsOneTick) {
  EXPECT_FALSE(run_tick(1h, "reason"));
  EXPECT_EQ(monitor_.get_elapsed_time(), 1s);
}

}  // namespace
}  // namespace tidemark
