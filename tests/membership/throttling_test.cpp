#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr double kTenMegabits = 1.25e6;

ClusterOptions create_options(uint32_t host_count) {
  return {create_layout(host_count, 2 * host_count, 2, 0, 1)};
}

// The nodes that send to the throttled one have a slow backlog too.
TEST(Throttling, OnlyTheThrottledNodeWithdrawsAndReturnsWhenItsLinkIsFast) {
  for (const uint32_t host_count : {3, 4, 8, 40}) {
    SCOPED_TRACE(host_count);
    Cluster cluster(create_options(host_count));
    cluster.start_job();
    cluster.throttle_link(1, kTenMegabits);
    for (uint32_t index = 0; index < host_count; ++index)
      cluster.set_slow_backlog(index, kTenMegabits);
    cluster.run_for(90s);
    EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(1));
    EXPECT_THAT(cluster.get_warnings(),
                ElementsAre(HasSubstr("node 1 (its link carries only 10.0 Mbit/s)"),
                            HasSubstr("node 1 stays out until its link is fast")));
    cluster.throttle_link(1, 0);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 10s));
  }
}

TEST(Throttling, NoNodeLeavesASlowNetwork) {
  for (const double limit : {0.1 * kTenMegabits, kTenMegabits, 4 * kTenMegabits}) {
    Cluster cluster(create_options(5));
    cluster.start_job();
    for (uint32_t index = 0; index < 5; ++index) cluster.throttle_link(index, limit);
    cluster.set_slow_backlog(2, limit);
    cluster.run_for(120s);
    EXPECT_THAT(cluster.get_warnings(), IsEmpty());
  }
}

TEST(Throttling, NodeWhoseOwnTrafficFillsAFastLinkStays) {
  Cluster cluster(create_options(5));
  cluster.start_job();
  cluster.throttle_link(2, kTenMegabits);
  cluster.set_slow_backlog(2, 10 * kTenMegabits);
  cluster.run_for(120s);
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
}

TEST(Throttling, NodeThatWaitsForCoresStays) {
  Cluster cluster(create_options(5));
  cluster.start_job();
  cluster.set_slow_backlog(2, kTenMegabits);
  for (int round = 0; round < 300; ++round) {
    cluster.starve_node(2, 380ms);
    cluster.run_for(400ms);
  }
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
}

// Its probes are slow too, but either nothing leaves, or its ticks are late.
TEST(Throttling, OverloadedHostIsNotBlamedForItsLink) {
  for (const bool has_late_ticks : {false, true}) {
    Cluster cluster(create_options(5));
    cluster.start_job();
    cluster.throttle_link(2, kTenMegabits / 4);
    cluster.set_slow_backlog(2, has_late_ticks ? kTenMegabits / 10 : 1000);
    for (int round = 0; round < 600; ++round) {
      if (has_late_ticks) cluster.starve_node(2, 90ms);
      cluster.run_for(100ms);
    }
    EXPECT_THAT(cluster.get_warnings(), IsEmpty()) << has_late_ticks;
  }
}

TEST(Throttling, NodeWithHighLatencyStays) {
  for (const Duration round_trip_time : {50ms, 80ms, 160ms}) {
    Cluster cluster(create_options(5));
    cluster.start_job();
    cluster.set_latency(4, round_trip_time / 2);
    cluster.set_slow_backlog(4, kTenMegabits / 2);
    cluster.run_for(120s);
    EXPECT_THAT(cluster.get_warnings(), IsEmpty()) << to_milliseconds(round_trip_time);
  }
}

TEST(Throttling, NodeWithLargeShardsOnlyWarns) {
  Cluster cluster(create_options(4));
  cluster.start_job();
  cluster.get_machine(1).report_load_cost({UINT64_MAX, uint64_t{1} << 30});
  cluster.throttle_link(1, kTenMegabits);
  cluster.set_slow_backlog(1, kTenMegabits);
  cluster.run_for(18s);
  EXPECT_THAT(cluster.get_warnings(), ElementsAre(HasSubstr("node 1 slows the job")));
}

}  // namespace
}  // namespace tidemark::membership
