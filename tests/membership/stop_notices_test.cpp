#include <gtest/gtest.h>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

// The parameter is the number of nodes.
class StopNoticesTest : public testing::TestWithParam<uint32_t> {
 protected:
  StopNoticesTest() { cluster_.start_job(); }

  // Returns how many nodes then take the job to be stopping.
  uint32_t signal_nodes(uint32_t begin_index, uint32_t end_index) {
    for (uint32_t index = begin_index; index < end_index; ++index)
      cluster_.get_machine(index).report_stop_signal();
    cluster_.run_for(500ms);
    uint32_t count = 0;
    for (uint32_t index = 0; index < GetParam(); ++index)
      count += cluster_.get_machine(index).is_job_stopping() ? 1 : 0;
    return count;
  }

  Cluster cluster_{ClusterOptions{.layout = create_layout(GetParam(), GetParam(), 2)}};
};

TEST_P(StopNoticesTest, JobStopsOnlyOnceAllNodesHaveTheirSignal) {
  EXPECT_EQ(signal_nodes(0, GetParam() * 2 / 3), 0U);
  EXPECT_EQ(signal_nodes(GetParam() * 2 / 3, GetParam()), GetParam());
}

INSTANTIATE_TEST_SUITE_P(, StopNoticesTest, testing::Values(2, 3, 17, 60));

}  // namespace
}  // namespace tidemark::membership
