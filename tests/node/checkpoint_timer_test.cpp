#include "node/checkpoints/checkpoint_timer.h"

#include <gtest/gtest.h>

#include "node/workers/replay_watchdog.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr Rank kRank{1};
constexpr CheckpointTimer::TimePoint kStart{1000s};

TEST(CheckpointTimer, CountsOnlyComputeTime) {
  CheckpointTimer timer(45s);
  timer.add_worker(kRank, 5s, false);
  EXPECT_FALSE(timer.is_due(kRank, 49s, kStart + 10h));
  EXPECT_TRUE(timer.is_due(kRank, 50s, kStart));
  timer.record_checkpoint(kRank, 52s, 100ms);
  EXPECT_FALSE(timer.is_due(kRank, 96s, kStart));
  EXPECT_TRUE(timer.is_due(kRank, 97s, kStart));
}

TEST(CheckpointTimer, ReplayedWorkerIsDueAtOnce) {
  CheckpointTimer timer(45s);
  timer.add_worker(kRank, 0s, true);
  EXPECT_TRUE(timer.is_due(kRank, 0s, kStart));
}

TEST(CheckpointTimer, RetriesBackOffUpToTheIntervalAndStartAgainAfterAQuietTime) {
  CheckpointTimer timer(10s);
  timer.add_worker(kRank, 0s, false);
  timer.record_checkpoint(kRank, 0s, 100ms);
  CheckpointTimer::TimePoint now = kStart;
  const auto expect_retry = [&](std::chrono::seconds delay) {
    timer.record_lost_protection(kRank, now);
    now += delay;
    EXPECT_FALSE(timer.is_due(kRank, 1h, now - 1ms)) << delay.count();
    EXPECT_TRUE(timer.is_due(kRank, 1h, now)) << delay.count();
  };
  for (const std::chrono::seconds delay : {2s, 4s, 8s, 10s, 10s}) expect_retry(delay);
  timer.record_checkpoint(kRank, 0s, 100ms);
  now += 1min;
  expect_retry(2s);
}

TEST(ReplayWatchdog, AllowsForTheSetupOnlyBeforeTheFirstProgress) {
  ReplayWatchdog watchdog(60s, 0s, 100s);
  EXPECT_EQ(watchdog.advance_time(459s), std::nullopt);
  EXPECT_NE(ReplayWatchdog(watchdog).advance_time(1s), std::nullopt);
  watchdog.record_progress();
  EXPECT_NE(watchdog.advance_time(60s), std::nullopt);
}

TEST(ReplayWatchdog, ExpiresOnlyWithoutProgressAndAllowsForLongSteps) {
  ReplayWatchdog watchdog(60s, 10s);
  EXPECT_EQ(watchdog.advance_time(99s), std::nullopt);
  watchdog.record_progress();
  EXPECT_EQ(watchdog.advance_time(99s), std::nullopt);
  EXPECT_EQ(watchdog.advance_time(1s), "it made no progress for 100 s");
}

}  // namespace
}  // namespace tidemark
