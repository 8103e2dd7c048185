#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

// The host keeps its access to the store.
TEST(HostMajority, IsolatedHostIsEvictedHoweverManyNodesItRuns) {
  for (const uint32_t node_count : {2, 3, 9, 40}) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      SCOPED_TRACE(testing::PrintToString(std::pair(node_count, seed)));
      const uint32_t other_count = 2 + seed % 2;
      const uint32_t first_index = seed / 2 % 2 == 0 ? 0 : other_count;
      JobLayout layout = create_layout(node_count + other_count, node_count + other_count, 2, 0, 1);
      std::set<uint32_t> indices;
      for (uint32_t index = first_index; index < first_index + node_count; ++index) {
        layout.host_indices[index] = first_index;
        indices.insert(index);
      }
      Cluster cluster({layout, seed});
      cluster.start_job();
      cluster.run_for(3s);
      cluster.isolate_nodes(indices);
      cluster.run_for(30s);
      EXPECT_EQ(cluster.get_absent_nodes(), indices);
      EXPECT_EQ(cluster.get_configuration().state, JobState::active);
    }
  }
}

}  // namespace
}  // namespace tidemark::membership
