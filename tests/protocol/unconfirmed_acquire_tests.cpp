// ProtocolOptions::has_unconfirmed_acquires. The simulator's checkers then let an evicted process
// take a lock, and still report its commits and outputs.
#include <gmock/gmock.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

// In each step, every rank increments the counters that it shares with its two neighbours.
Scenario create_counter_scenario(uint64_t step_count) {
  std::array<Instructions, kRankCount> programs;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    const CellIndex next_cell = (cell + 1) % kRankCount;
    programs[cell] = repeat_instructions(
        step_count,
        {acquire_lock(cell), increment_cell(cell), release_lock(cell), acquire_lock(next_cell),
         increment_cell(next_cell), release_lock(next_cell), kBarrier});
    programs[cell].push_back(verify_cell(cell, 2 * step_count));
  }
  Scenario scenario = create_scenario(programs);
  scenario.options.has_unconfirmed_acquires = true;
  return scenario;
}

Scenario create_protected_scenario(uint64_t step_count) {
  Scenario scenario = create_counter_scenario(step_count);
  scenario.program.is_restartable = false;
  enable_checkpoints(scenario, {.request_percent = 0});
  return scenario;
}

TEST(UnconfirmedAcquires, GrantLocksToProtectedRanks) {
  Coverage coverage = run_with_many_schedules(create_protected_scenario(6), 20);
  EXPECT_GT(coverage["lock: unconfirmed grants"], 0);
}

TEST(UnconfirmedAcquires, RequireACheckpoint) {
  EXPECT_EQ(run_with_many_schedules(create_counter_scenario(6), 20)["lock: unconfirmed grants"], 0);
}

TEST(UnconfirmedAcquires, AreOffByDefault) {
  Scenario scenario = create_protected_scenario(6);
  scenario.options.has_unconfirmed_acquires = ProtocolOptions{}.has_unconfirmed_acquires;
  Coverage coverage = run_with_many_schedules(scenario, 20);
  EXPECT_EQ(coverage["lock: unconfirmed grants"], 0);
}

TEST(UnconfirmedAcquires, CountOnceDespiteAFalseEviction) {
  Coverage coverage =
      run_with_fault_at_every_step(create_protected_scenario(4), FaultKind::false_eviction, 1, 200);
  EXPECT_GT(coverage["lock: unconfirmed grants"], 0);
  EXPECT_GT(coverage["replay: started"], 0);
}

TEST(UnconfirmedAcquires, KeepTheOtherPromisesInRandomScenarios) {
  SweepResult result = run_sweep({.seed_count = 150,
                                  .has_conditions_and_snapshots = true,
                                  .has_checkpoints = true,
                                  .has_unconfirmed_acquires = true});
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.coverage["lock: unconfirmed grants"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
