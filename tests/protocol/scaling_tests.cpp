// `tidemark-simulate-scaling` prints the same counts, up to 10,000 nodes.
#include <gtest/gtest.h>

#include "simulator/scaling/measurements.h"

namespace tidemark::simulator {
namespace {

// The smallest job whose barrier tree is not flat. In both jobs, some node has a parent and the
// maximum number of children.
constexpr uint32_t kSmallNodeCount = 73;
constexpr uint32_t kLargeNodeCount = 8 * kSmallNodeCount;

void expect_bounded_growth(const Traffic& small, const Traffic& large) {
  constexpr double kMaxGrowth = 1.6;
  EXPECT_LE(large.message_count.median, kMaxGrowth * small.message_count.median);
  EXPECT_LE(large.message_count.maximum, kMaxGrowth * small.message_count.maximum);
  EXPECT_LE(large.peer_count.maximum, kMaxGrowth * small.peer_count.maximum);
  EXPECT_LE(large.hop_count, kMaxGrowth * small.hop_count);
}

class Scaling : public testing::TestWithParam<std::string> {};

TEST_P(Scaling, TrafficPerNodeIsBoundedWithEightTimesTheNodes) {
  const Workload workload = get_workloads_by_name().at(GetParam());
  const Measurement small = measure_traffic(workload, kSmallNodeCount, 1);
  const Measurement large = measure_traffic(workload, kLargeNodeCount, 1);
  expect_bounded_growth(small.second_step, large.second_step);
  expect_bounded_growth(small.step, large.step);
  expect_bounded_growth(small.recovery, large.recovery);
  expect_bounded_growth(small.first_step_after_recovery, large.first_step_after_recovery);
  // Merged writes grow with the writers, until they cover the page.
  if (workload == Workload::hot_page) return;
  EXPECT_LE(large.step.byte_count.maximum, 2 * small.step.byte_count.maximum);
  EXPECT_LE(large.recovery.byte_count.maximum, 2 * small.recovery.byte_count.maximum);
  EXPECT_LE(large.recovery.byte_count.median, 2 * small.recovery.byte_count.median);
}

INSTANTIATE_TEST_SUITE_P(Workloads, Scaling,
                         testing::Values("barrier", "stencil", "shifted-stencil", "hot-page"));

// The root still receives every counter, but no node sends them all to each of its children.
TEST(CombinedPages, BarrierBytesGrowMoreSlowlyThanTheCounters) {
  const auto count_bytes = [](uint32_t node_count) {
    return measure_traffic(Workload::counters, node_count, 1).step.byte_count.maximum;
  };
  EXPECT_LE(count_bytes(kLargeNodeCount), 4 * count_bytes(kSmallNodeCount));
}

TEST(BarrierTree, HasOneLevelForSixtyFourNodesAndTwoForOneThousand) {
  const auto count_hops = [](uint32_t node_count) {
    return measure_traffic(Workload::barrier, node_count, 1).step.hop_count;
  };
  const double flat_hop_count = count_hops(3);
  EXPECT_EQ(count_hops(64), flat_hop_count);
  EXPECT_EQ(count_hops(1000), flat_hop_count + 2);
}

}  // namespace
}  // namespace tidemark::simulator
