// See eviction_guard.h.
#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

// Parameters: the number of nodes, and whether the partition rejects connections. Nodes 0 and 1
// have the copies of shard 0.
class DelayedSwap : public testing::TestWithParam<std::tuple<uint32_t, bool>> {
 protected:
  // Node 1 is suspected while the store delays swaps, and then answers again.
  void SetUp() override {
    cluster_.start_job();
    cluster_.set_store_state(StoreState::delaying_swaps);
    const bool is_rejecting = std::get<1>(GetParam());
    cluster_.isolate_nodes({1}, is_rejecting);
    cluster_.run_for(is_rejecting ? 300ms : 2300ms);
    cluster_.heal_links();
    cluster_.run_for(5s);
    ASSERT_EQ(cluster_.get_configuration().epoch, Epoch{1});
  }

  Cluster cluster_{{create_layout(std::get<0>(GetParam()), std::get<0>(GetParam()))}};
};
INSTANTIATE_TEST_SUITE_P(Sizes, DelayedSwap,
                         testing::Combine(testing::Values(2, 3, 8, 100), testing::Bool()));

TEST_P(DelayedSwap, EvictsNobodyWhoAnswersAgain) {
  cluster_.set_store_state(StoreState::available);
  cluster_.run_for(5s);
  EXPECT_GT(cluster_.get_configuration().epoch, Epoch{1});
  EXPECT_TRUE(cluster_.is_settled());
  EXPECT_THAT(cluster_.get_records().back().record->evictions, testing::IsEmpty());
}

TEST_P(DelayedSwap, KeepsTheLastCopyAfterACrash) {
  cluster_.destroy_node(0);
  cluster_.set_store_state(StoreState::available);
  cluster_.run_for(10s);
  EXPECT_THAT(cluster_.get_absent_nodes(), ElementsAre(0));
  EXPECT_EQ(cluster_.get_history(1).eviction_count, 0);
  EXPECT_TRUE(cluster_.is_settled());
}

TEST(EvictionGuard, UndetectedCrashOfTheOtherCopyPostponesTheEviction) {
  Cluster cluster({.layout = create_layout(6, 6), .failure_timeout = 30s});
  cluster.start_job();
  cluster.destroy_node(3);
  cluster.block_link(1, 2, /*is_rejecting=*/true);
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
  // After the lease of node 2, only the missing answer of node 3 postpones the eviction.
  cluster.run_for(15s);
  EXPECT_THAT(cluster.get_absent_nodes(), testing::IsEmpty());
  EXPECT_THAT(cluster.get_machine(1).get_outage_reason(),
              Optional(HasSubstr("no answer from node 3")));
  cluster.heal_links();
  cluster.run_for(30s);
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(3));
  EXPECT_TRUE(cluster.is_settled());
}

}  // namespace
}  // namespace tidemark::membership
