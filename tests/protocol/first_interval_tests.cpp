// ReplicationMode::automatic omits the diffs of a rank's first interval.
#include <gtest/gtest.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

// Each rank writes its own page once before `commit`, and later verifies the next rank's.
Scenario create_initialization(const Instructions& commit, unsigned min_page_count) {
  std::array<Instructions, kRankCount> instructions;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    instructions[cell] = {write_cell(cell, 7)};
    instructions[cell].insert(instructions[cell].end(), commit.begin(), commit.end());
    instructions[cell].push_back(verify_cell((cell + 1) % kRankCount, 7));
  }
  Scenario scenario = create_scenario(instructions);
  scenario.program.is_restartable = false;
  scenario.behavior = {.staging_percent = 0, .drop_percent = 0, .prefetch_percent = 0};
  enable_checkpoints(scenario, {.output_percent = 0, .request_percent = 0});
  scenario.options.replication = ReplicationMode::automatic;
  scenario.options.min_unsent_page_count = min_page_count;
  scenario.options.min_trial_barrier_count = 1;
  return scenario;
}

TEST(FirstInterval, IsRebuiltAfterACrashAtEveryStep) {
  Coverage total =
      run_with_fault_at_every_step(create_initialization({kBarrier}, 1), FaultKind::machine_crash);
  EXPECT_GT(total["unsent: rebuilt pages"], 0);
}

TEST(FirstInterval, HasDiffsIfItIsSmallOrEndsWithARelease) {
  EXPECT_EQ(run_with_many_schedules(create_initialization({kBarrier}, 2), 20)["unsent: pages"], 0);
  const Scenario released = create_initialization({acquire_lock(0), release_lock(0), kBarrier}, 1);
  EXPECT_EQ(run_with_many_schedules(released, 20)["unsent: pages"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
