#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

// The model fails the test if a record loses a shard, or evicts a node that has a lease.
TEST(FailedStart, NodesThatShareAShardLeaveOneAtATime) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const JobLayout layout = create_layout(4, 4, 2, 0, 1);
    Cluster cluster({layout, seed});
    cluster.start_job();
    cluster.run_for(3s);
    const std::vector<Replica> replicas = cluster.get_configuration().shards[seed % 4].replicas;
    for (const Replica& replica : replicas) {
      cluster.get_machine(to_index(replica.node)).report_failed_start();
      cluster.run_for(seed / 4 * 20ms);
    }
    const auto has_left = [&](const Replica& replica) {
      return cluster.get_history(to_index(replica.node)).eviction_count == 1;
    };
    ASSERT_TRUE(cluster.run_until(
        [&] { return std::ranges::all_of(replicas, has_left) && cluster.is_settled(); }, 60s));
    EXPECT_EQ(cluster.get_configuration().state, JobState::active);
    EXPECT_FALSE(has_missing_copies(layout, cluster.get_configuration()));
  }
}

}  // namespace
}  // namespace tidemark::membership
