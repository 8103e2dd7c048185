// Barriers that directly follow a release. HistoryChecker reports a rank that restarts before a
// barrier that another rank has passed.
#include <gtest/gtest.h>

#include "common/pages.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

Instructions create_steps(CellIndex cell) {
  return repeat_instructions(
      3, {acquire_lock(cell), increment_cell(cell), release_lock(cell), kBarrier});
}

Scenario create_plain_scenario(const std::array<Instructions, kRankCount>& instructions) {
  Scenario scenario = create_scenario(instructions);
  scenario.program.is_restartable = false;
  scenario.behavior.drop_percent = 0;
  scenario.contribution_period = 7;
  enable_checkpoints(scenario, {.output_percent = 0, .request_percent = 0});
  return scenario;
}

// A barrier could overtake a commit only on a slow link, so this varies the schedule.
Coverage run_with_crashes(Scenario scenario, std::string_view step_name, uint64_t step_count) {
  scenario.timing.slow_component_percent = 40;
  Coverage total;
  for (uint64_t step = 1; step <= step_count; ++step) {
    for (uint32_t node = 0; node < kRankCount; ++node) {
      scenario.faults = {{FaultKind::machine_crash, step_name, step, false, NodeId{node}}};
      for (const auto& [name, count] : run_with_many_schedules(scenario, 40)) total[name] += count;
    }
  }
  EXPECT_EQ(total["replay: missed"], 0);
  return total;
}

TEST(EmptyArrival, SurvivesACrashDuringItsBarrier) {
  std::array<Instructions, kRankCount> instructions;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    instructions[cell] = create_steps(cell);
    instructions[cell].push_back(verify_cell((cell + 1) % kRankCount, 3));
  }
  Coverage total = run_with_crashes(create_plain_scenario(instructions), "BarrierRelease", 18);
  EXPECT_GT(total["replay: started"], 0);
}

// Rank 1 reads the region between its release and the barrier that frees it.
TEST(EmptyArrival, IsNotRepeatedAfterItsBarrierHasFreedARegion) {
  constexpr CellIndex kTemporaryCell = 2 * kRankCount;
  Instructions reader = create_steps(kCellAtRank1);
  reader.insert(reader.end() - 1, verify_cell(kTemporaryCell, 0));
  reader.insert(reader.begin(), read_cell(kTemporaryCell));
  Scenario scenario = create_plain_scenario(
      {repeat_instructions(3, {kBarrier}),
       reader,
       {kBarrier, kBarrier, {Opcode::free_region, kTemporaryCell}, kBarrier}});
  scenario.program.region_sizes.push_back(kRankCount * kPageSize);
  scenario.program.cells.push_back({1, kPageSize});
  scenario.program.temporary_cell_count = 1;
  Coverage total = run_with_crashes(scenario, "MigrationReady", 6);
  EXPECT_GT(total["replay: started"], 0);
  EXPECT_GT(total["worker: region freed"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
