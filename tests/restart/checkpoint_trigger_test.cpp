#include "worker/restart/checkpoint_trigger.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class CheckpointTriggerTest : public ::testing::Test {
 protected:
  void pass_barrier() {
    Contributions contributions;
    for (CheckpointTrigger& trigger : triggers_) {
      CommitRequest request{CommitKind::barrier};
      trigger.prepare_commit(request);
      contributions.merge_values(request.contributions);
    }
    for (CheckpointTrigger& trigger : triggers_) {
      BarrierResults results = contributions.compute_results();
      trigger.record_barrier(results, /*is_protected=*/true);
      EXPECT_TRUE(results.reductions.empty());
    }
  }

  const CheckpointTrigger::Clock::time_point now_{};
  std::vector<CheckpointTrigger> triggers_{2, CheckpointTrigger(80s)};
};

TEST_F(CheckpointTriggerTest, OneRequestMakesAllRanksDueAfterTheNextBarrier) {
  pass_barrier();
  triggers_[0].record_request(/*is_urgent=*/false, now_);
  for (const CheckpointTrigger& trigger : triggers_) EXPECT_FALSE(trigger.is_due(now_));
  pass_barrier();
  for (CheckpointTrigger& trigger : triggers_) {
    EXPECT_TRUE(trigger.is_due(now_));
    trigger.record_attempt();
  }
  pass_barrier();
  for (const CheckpointTrigger& trigger : triggers_) EXPECT_FALSE(trigger.is_due(now_));
}

TEST_F(CheckpointTriggerTest, RankWithoutATimelyBarrierIsDueAlone) {
  triggers_[0].record_request(/*is_urgent=*/false, now_);
  EXPECT_TRUE(triggers_[0].is_due(now_));
  triggers_[0].record_attempt();
  pass_barrier();
  triggers_[1].record_request(/*is_urgent=*/false, now_);
  EXPECT_FALSE(triggers_[1].is_due(now_ + 9s));
  EXPECT_TRUE(triggers_[1].is_due(now_ + 11s));
  EXPECT_FALSE(triggers_[1].is_overdue(now_ + 81s));
  for (int index = 0; index < 16; ++index) pass_barrier();
  EXPECT_FALSE(triggers_[1].is_overdue(now_ + 79s));
  EXPECT_TRUE(triggers_[1].is_overdue(now_ + 81s));
}

}  // namespace
}  // namespace tidemark
