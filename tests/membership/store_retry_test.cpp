#include <gtest/gtest.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

// The isolated nodes and their neighbours need the store, and would each ask ten times per second.
TEST(StoreRetries, LargeJobBacksOffDuringAnOutage) {
  Cluster cluster({create_layout(200, 200, 2, 0, 1)});
  cluster.start_job();
  cluster.set_store_state(StoreState::failing);
  for (uint32_t index = 100; index < 200; index += 10) cluster.isolate_nodes({index});
  cluster.run_for(20s);
  const uint64_t call_count = cluster.get_store_call_count();
  cluster.run_for(10s);
  EXPECT_LT(cluster.get_store_call_count() - call_count, 1000);
  cluster.set_store_state(StoreState::available);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_absent_nodes().size() == 10; }, 30s));
}

}  // namespace
}  // namespace tidemark::membership
