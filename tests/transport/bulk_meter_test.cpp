#include "transport/bulk_meter.h"

#include <gtest/gtest.h>

namespace tidemark::transport {
namespace {

using namespace std::chrono_literals;

class BulkMeterTest : public testing::Test {
 protected:
  static constexpr uint64_t kMessageSize = uint64_t{128} << 10;

  // The acknowledgements of `burst_size` bytes arrive together. Then the link is idle for a second.
  void deliver_bytes(uint64_t total_size, double bytes_per_second,
                     uint64_t burst_size = kMessageSize) {
    meter_.add_backlog(total_size, now_);
    for (uint64_t size = 0; size < total_size; size += kMessageSize) {
      if (size % burst_size == 0) {
        now_ += std::chrono::round<BulkMeter::Clock::duration>(
            1.0s * static_cast<double>(burst_size) / bytes_per_second);
      }
      meter_.record_delivery(kMessageSize, now_ += 1ns);
    }
    now_ += 1s;
  }
  double get_rate() const { return meter_.get_load().bytes_per_second; }

  BulkMeter meter_;
  BulkMeter::Clock::time_point now_;
};

TEST_F(BulkMeterTest, FollowsAFasterLinkAtOnceAndASlowerLinkGradually) {
  EXPECT_EQ(get_rate(), 0);
  deliver_bytes(64 << 20, 2e9);
  EXPECT_NEAR(get_rate(), 2e9, 1e6);
  deliver_bytes(5 << 20, 1e7);
  EXPECT_GT(get_rate(), 1e9);
  deliver_bytes(400 << 20, 1e7);
  EXPECT_NEAR(get_rate(), 1e7, 1e3);
  deliver_bytes(128 << 20, 2e9);
  EXPECT_NEAR(get_rate(), 2e9, 1e6);
}

TEST_F(BulkMeterTest, BurstOfAShapedLinkBarelyRaisesTheEstimate) {
  deliver_bytes(256 << 10, 1e10);
  deliver_bytes(64 << 20, 125e6);
  EXPECT_NEAR(get_rate(), 125e6, 2e6);
}

TEST_F(BulkMeterTest, DelayedAcknowledgementsBarelyRaiseTheEstimate) {
  for (int step = 0; step < 10; ++step) {
    deliver_bytes(120 << 20, 90e6, 8 << 20);
    EXPECT_NEAR(get_rate(), 90e6, 20e6);
  }
}

TEST_F(BulkMeterTest, DoesNotCountIdleTime) {
  for (int step = 0; step < 10; ++step) deliver_bytes(16 << 20, 1e9);
  EXPECT_NEAR(get_rate(), 1e9, 1e6);
  EXPECT_EQ(meter_.get_load().backlog_bytes, 0);
}

}  // namespace
}  // namespace tidemark::transport
