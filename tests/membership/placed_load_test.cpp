#include "membership/planning/placed_load.h"

#include <gtest/gtest.h>

#include "membership/layouts.h"

namespace tidemark {
namespace {

Configuration plan_job(const JobLayout& layout) {
  std::vector<Member> members(layout.host_indices.size());
  for (uint32_t index = 0; index < members.size(); ++index) members[index] = {NodeId{index}, 1};
  return plan_initial_configuration(layout, members);
}

TEST(PlacedLoad, CoversEachNodeAfterEachFailure) {
  JobLayout layout = create_layout(8, 22);
  layout.rank_counts = {8, 2, 2, 2, 2, 2, 2, 2};
  const Configuration configuration = plan_job(layout);
  for (uint32_t index = 0; index < 8; ++index) {
    const PlacedLoad load = forecast_placed_load(layout, configuration, NodeId{index}).value();
    EXPECT_EQ(load.current.rank_count, layout.rank_counts[index]);
    for (uint32_t failed = 0; failed < 8; ++failed) {
      const Configuration next = plan_change(layout, configuration, {{NodeId{failed}}}).value();
      EXPECT_GE(load.after_failure.rank_count, count_loads(layout, next)[index].rank_count);
      EXPECT_GE(load.after_failure.shard_count, count_loads(layout, next)[index].shard_count);
    }
  }
}

TEST(PlacedLoad, EqualNodesKeepTheEstimate) {
  JobLayout layout = create_layout(3, 6);
  layout.rank_counts = {2, 2, 2};
  EXPECT_FALSE(forecast_placed_load(layout, plan_job(layout), NodeId{0}));
}

}  // namespace
}  // namespace tidemark
