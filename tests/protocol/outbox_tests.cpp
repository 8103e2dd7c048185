// BoundsChecker reports a node with more intervals than max_uncollected_size allows.
#include <gtest/gtest.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

// Rank 0 keeps committing to another home, without a barrier.
Scenario create_foreign_writer_scenario(size_t commit_count) {
  Instructions writer = repeat_instructions(
      commit_count, {acquire_lock(0), increment_cell(kCellAtRank1), release_lock(0)});
  writer.push_back(kBarrier);
  Scenario scenario =
      create_scenario({writer, {kBarrier}, {kBarrier, verify_cell(kCellAtRank1, commit_count)}});
  scenario.options.max_uncollected_size = 1;
  return scenario;
}

TEST(Outbox, StaysBoundedBehindASlowBackupOfItsHome) {
  Scenario scenario = create_foreign_writer_scenario(300);
  scenario.timing.slow_component_percent = 30;
  EXPECT_GT(run_with_many_schedules(scenario, 60)["CollectRequest"], 0);
}

TEST(Outbox, ACommitThatWaitsForCollectionSurvivesACrash) {
  const Scenario scenario = create_foreign_writer_scenario(4);
  EXPECT_GT(run_with_fault_at_every_step(scenario, FaultKind::machine_crash)["CollectRequest"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
