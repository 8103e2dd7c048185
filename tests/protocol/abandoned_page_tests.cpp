// A node fails around the exit of a rank that has had unsent pages.
#include <gtest/gtest.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

Scenario create_plain_scenario(const std::array<Instructions, kRankCount>& instructions,
                               ReplicationMode replication, bool fails_rebuild) {
  Scenario scenario = create_scenario(instructions);
  scenario.program.is_restartable = false;
  scenario.behavior = {.staging_percent = 0, .drop_percent = 0, .prefetch_percent = 0};
  enable_checkpoints(
      scenario,
      {.output_percent = 0, .request_percent = 0, .fails_rebuild_after_exit = fails_rebuild});
  scenario.options.replication = replication;
  scenario.options.audit_commit_count = scenario.options.min_unsent_page_count = 0;
  return scenario;
}

// Each rank writes only the page whose home it is.
Coverage run_with_crashes(ReplicationMode replication, bool fails_rebuild) {
  std::array<Instructions, kRankCount> instructions;
  for (CellIndex cell = 0; cell < kRankCount; ++cell)
    instructions[cell] = repeat_instructions(8, {increment_cell(cell), kBarrier});
  const Scenario scenario = create_plain_scenario(instructions, replication, fails_rebuild);
  return run_with_fault_at_every_step(scenario, FaultKind::machine_crash, /*schedule_count=*/5,
                                      /*max_step_count=*/30);
}

TEST(AbandonedPages, FollowAFailedRebuildOfAnExitedRank) {
  EXPECT_GT(run_with_crashes(ReplicationMode::replay, true)["unsent: AbandonPagesEntry"], 0);
}

TEST(AbandonedPages, DoNotOccurIfTheRebuildSucceeds) {
  Coverage total = run_with_crashes(ReplicationMode::replay, false);
  EXPECT_GT(total["unsent: rebuilt pages"], 0);
  EXPECT_EQ(total["unsent: AbandonPagesEntry"], 0);
}

TEST(AbandonedPages, DoNotOccurInTheAutomaticMode) {
  Coverage total = run_with_crashes(ReplicationMode::automatic, true);
  EXPECT_GT(total["unsent: pages"], 0);
  EXPECT_EQ(total["unsent: AbandonPagesEntry"], 0);
}

TEST(AbandonedPages, DoNotOccurIfAllRanksExitBeforeTheirPagesAreSent) {
  // Each rank writes two blocks of its own, which it sends one at a time on a slow lane.
  std::array<Instructions, kRankCount> instructions;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    instructions[cell] =
        repeat_instructions(4, {increment_cell(2 * cell), increment_cell(2 * cell + 1), kBarrier});
  }
  Scenario scenario = create_plain_scenario(instructions, ReplicationMode::automatic, true);
  scenario.program.region_sizes[0] = 2 * kRankCount * kBlockSize;
  for (CellIndex cell = 0; cell < 2 * kRankCount; ++cell)
    scenario.program.cells[cell].offset = cell * kBlockSize;
  scenario.options.max_control_payload_size = 1;
  scenario.timing.bulk_delay = 20 * scenario.timing.control_delay;
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::machine_crash,
                                                /*schedule_count=*/2, /*max_step_count=*/60);
  EXPECT_GT(total["exit: with unsent pages"], 0);
  EXPECT_GT(total["unsent: rebuilt pages"], 0);
  EXPECT_EQ(total["unsent: AbandonPagesEntry"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
