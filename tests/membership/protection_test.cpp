// The default failure timeout and the moves follow the ranks' present protection.
#include <gmock/gmock.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Protection : public testing::TestWithParam<uint32_t> {
 protected:
  Protection() { cluster_.start_job(); }

  void set_protection(uint32_t index, bool is_protected) {
    cluster_.get_machine(index).report_protection(is_protected);
  }

  void expect_failure_timeout(Duration timeout) {
    for (uint32_t index = 0; index < GetParam(); ++index) {
      if (!cluster_.is_running(index)) continue;
      EXPECT_EQ(cluster_.get_machine(index).get_failure_timeout(), timeout) << "node " << index;
    }
  }

  Cluster cluster_{{.layout = create_layout(GetParam(), 2 * (GetParam() - 1), 2, 1),
                    .failure_timeout = {},
                    .rejoins = false}};
};
INSTANTIATE_TEST_SUITE_P(NodeCount, Protection, testing::Values(4, 40));

TEST_P(Protection, RegainedProtectionRestoresTheShortTimeoutAndTheSpare) {
  set_protection(2, false);
  cluster_.run_for(10s);
  expect_failure_timeout(30s);
  set_protection(2, true);
  cluster_.run_for(6s);
  expect_failure_timeout(2s);
  cluster_.destroy_node(1);
  cluster_.run_for(10s);
  EXPECT_THAT(cluster_.get_absent_nodes(), ElementsAre(1));
  EXPECT_EQ(cluster_.get_configuration().get_primary(ShardId{2}), NodeId{GetParam() - 1});
}

TEST_P(Protection, TimeoutStaysLongWhileAnotherNodeHasAnUnprotectedRank) {
  set_protection(0, false);
  set_protection(2, false);
  cluster_.run_for(1s);
  set_protection(0, true);
  for (int round = 0; round < 200; ++round) {
    cluster_.run_for(50ms);
    expect_failure_timeout(30s);
  }
}

TEST_P(Protection, PausedNodeWithAnUnprotectedRankStaysWhileAnotherRankRegainsProtection) {
  for (Duration delay = 0s; delay < 6s; delay += 500ms) {
    set_protection(0, false);
    set_protection(2, false);
    cluster_.run_for(1s);
    set_protection(0, true);
    cluster_.run_for(delay);
    cluster_.pause_node(2, 20s);
    cluster_.run_for(25s);
    ASSERT_THAT(cluster_.get_absent_nodes(), IsEmpty());
  }
}

TEST_P(Protection, EvictionOfTheUnprotectedNodeRestoresTheShortTimeout) {
  set_protection(2, false);
  cluster_.run_for(1s);
  cluster_.kill_node(2);
  cluster_.run_for(6s);
  expect_failure_timeout(2s);
}

}  // namespace
}  // namespace tidemark::membership
