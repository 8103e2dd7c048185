// MarkChecker examines the end and the snapshots of each job.
#include <gmock/gmock.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

Scenario create_counter_scenario(const CheckpointBehavior& behavior) {
  const Instructions instructions{acquire_lock(1), increment_cell(kCellAtRank0),
                                  release_lock(1), kBarrier,
                                  kBarrier,        verify_cell(kCellAtRank0, 3)};
  Scenario scenario = create_scenario({instructions, instructions, instructions});
  enable_checkpoints(scenario, behavior);
  return scenario;
}

TEST(UnverifiedResults, MarkSurvivesAFaultAtAnyStep) {
  Scenario scenario = create_counter_scenario({.marks_per_mille = 30});
  scenario.program.is_restartable = false;
  for (const FaultKind kind : {FaultKind::machine_crash, FaultKind::worker_kill}) {
    Coverage total = run_with_fault_at_every_step(scenario, kind, 2);
    EXPECT_GT(total["job: unverified"], 0);
    EXPECT_EQ(total["job: ended with a lost worker"], 0);
  }
}

TEST(UnverifiedResults, SnapshotsHaveTheMarksOfWorkersAndNodes) {
  Scenario scenario = create_counter_scenario({.marks_per_mille = 50});
  scenario.has_conditions_and_snapshots = true;
  Coverage total = run_with_many_schedules(scenario);
  EXPECT_GT(total["mark: in a snapshot"], 0);
  EXPECT_GT(total["mark: set by a node"], 0);
  EXPECT_GT(total["mark: a conflict of paths"], 0);
}

TEST(UnverifiedResults, SecondStartAfterASetupEffectIsUnverified) {
  Coverage total = run_with_fault_at_every_step(
      create_counter_scenario({.setup_effect_percent = 100}), FaultKind::machine_crash);
  EXPECT_GT(total["mark: repeated effects"], 0);
  EXPECT_GT(total["job: succeeded"], 0);
}

TEST(UnverifiedResults, SecondStartWithoutASetupEffectIsExact) {
  Coverage total =
      run_with_fault_at_every_step(create_counter_scenario({}), FaultKind::machine_crash);
  EXPECT_EQ(total["job: unverified"], 0);
}

TEST(UnverifiedResults, EveryStartHasTheCoreCountOfTheFirst) {
  Scenario scenario = create_counter_scenario({.setup_effect_percent = 100});
  scenario.options.worker_core_count = 1;
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::machine_crash);
  EXPECT_GT(total["start: inherited a core count"], 0);
}

TEST(UnverifiedResults, FallbackToMainIsUnverified) {
  Coverage total = run_with_fault_at_every_step(
      create_counter_scenario({.divergence_percent = 100}), FaultKind::worker_kill);
  EXPECT_GT(total["mark: repeated effects"], 0);
  EXPECT_EQ(total["job: ended with a lost worker"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
