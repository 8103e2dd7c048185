// Programs that are not restartable, and continue from their checkpoints.
#include <gmock/gmock.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

// The outer lock is held at a commit, and the inner one only at outputs.
Scenario create_nested_lock_scenario(const CheckpointBehavior& behavior = {.output_percent = 30}) {
  Instructions instructions =
      repeat_instructions(2, {acquire_lock(1), increment_cell(kCellAtRank0), acquire_lock(2),
                              increment_cell(kCellAtRank2), release_lock(2),
                              increment_cell(kCellAtRank1), release_lock(1)});
  instructions.insert(instructions.end(),
                      {kBarrier, verify_cell(kCellAtRank0, 6), verify_cell(kCellAtRank1, 6),
                       verify_cell(kCellAtRank2, 6)});
  Scenario scenario = create_scenario({instructions, instructions, instructions});
  scenario.program.is_restartable = false;
  enable_checkpoints(scenario, behavior);
  return scenario;
}

class AutomaticRestart : public testing::TestWithParam<FaultKind> {};

TEST_P(AutomaticRestart, OneFaultAtAnyStepLosesNoRank) {
  Coverage total = run_with_fault_at_every_step(create_nested_lock_scenario(), GetParam());
  EXPECT_EQ(total["replay: missed"], 0);
  EXPECT_EQ(total["lock: TDM_OWNER_DIED"], 0);
  EXPECT_GT(total["replay: holds a lock"], 0);
  EXPECT_GT(total["replay: claims a reserved lock"], 0);
}

// The first two releases have no writes. The last has none either, but its lock is reserved.
TEST_P(AutomaticRestart, AReleaseWithoutWritesIsSaved) {
  const Instructions instructions{
      acquire_lock(1), read_cell(kCellAtRank0), release_lock(1), acquire_lock(1),
      release_lock(1), acquire_lock(1),         acquire_lock(2), increment_cell(kCellAtRank0),
      release_lock(2), release_lock(1),         kBarrier,        verify_cell(kCellAtRank0, 3)};
  Scenario scenario = create_scenario({instructions, instructions, instructions});
  scenario.program.is_restartable = false;
  enable_checkpoints(scenario, {.output_percent = 10});
  Coverage total = run_with_fault_at_every_step(scenario, GetParam());
  EXPECT_EQ(total["replay: missed"], 0);
  EXPECT_EQ(total["lock: TDM_OWNER_DIED"], 0);
}

TEST_P(AutomaticRestart, FileLocksExcludeAndStayWithAFailedRank) {
  Coverage total = run_with_fault_at_every_step(
      create_nested_lock_scenario({.output_percent = 10, .file_lock_percent = 70}), GetParam());
  EXPECT_EQ(total["replay: missed"], 0);
  EXPECT_EQ(total["file lock: lost"], 0);
  EXPECT_GT(total["file lock: inherited"], 0);
}

INSTANTIATE_TEST_SUITE_P(Fault, AutomaticRestart,
                         testing::Values(FaultKind::machine_crash, FaultKind::worker_kill,
                                         FaultKind::false_eviction),
                         [](const auto& info) {
                           std::string name(
                               get_fault_name(info.param).substr(std::strlen("fault: ")));
                           std::ranges::replace(name, ' ', '_');
                           return name;
                         });

TEST(AutomaticRestart, WorkerKilledAgainReplaysAcrossItsFirstRestart) {
  Scenario scenario = create_nested_lock_scenario({.output_percent = 30, .request_percent = 0});
  scenario.faults = {{FaultKind::worker_kill, "Committed", 2}};
  EXPECT_EQ(run_with_fault_at_every_step(scenario, FaultKind::worker_kill)["replay: missed"], 0);
}

// No rank takes a second checkpoint, so a new backup can replay only from the copy of the first.
TEST(AutomaticRestart, SecondCrashAtAnyStepLosesNoRank) {
  Scenario scenario = create_nested_lock_scenario({.output_percent = 30, .request_percent = 0});
  scenario.faults = {{FaultKind::machine_crash, "Committed", 2}};
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::machine_crash);
  EXPECT_EQ(total["replay: missed"], 0);
  EXPECT_GT(total["checkpoint: input log copied"], 0);
  EXPECT_GT(total["fault: machine crash"], total["job: succeeded"]);
}

TEST(AutomaticRestart, FailedReplayLosesTheRankAndFreesItsReservedLocks) {
  Scenario scenario =
      create_nested_lock_scenario({.output_percent = 30, .divergence_percent = 100});
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::worker_kill);
  EXPECT_GT(total["replay: failed"], 0);
  EXPECT_EQ(total["replay: missed"], total["replay: failed"]);
  EXPECT_GT(total["lock: TDM_OWNER_DIED"], 0);
}

TEST(AutomaticRestart, FullDisksDoNotStopTheJob) {
  Coverage total =
      run_with_many_schedules(create_nested_lock_scenario({.disk_errors_per_mille = 1000}), 50);
  EXPECT_GT(total["checkpoint: disk full"], 0);
  EXPECT_EQ(total["job: succeeded"], 50);
}

}  // namespace
}  // namespace tidemark::simulator
