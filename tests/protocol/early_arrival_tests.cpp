// Barriers that directly follow a release. HistoryChecker reports a rank that restarts before a
// barrier that another rank has passed.
#include <gtest/gtest.h>

#include "common/pages.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

constexpr uint64_t kScheduleCount = 3;

Instructions create_steps(CellIndex cell) {
  return repeat_instructions(
      3, {acquire_lock(cell), increment_cell(cell), release_lock(cell), kBarrier});
}

Scenario create_plain_scenario(const std::array<Instructions, kRankCount>& instructions) {
  Scenario scenario = create_scenario(instructions);
  scenario.program.is_restartable = false;
  scenario.behavior.drop_percent = 0;
  enable_checkpoints(scenario, {.output_percent = 0, .request_percent = 0});
  return scenario;
}

TEST(EarlyArrival, SurvivesACrashAtAnyStep) {
  std::array<Instructions, kRankCount> instructions;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    instructions[cell] = create_steps(cell);
    instructions[cell].push_back(verify_cell((cell + 1) % kRankCount, 3));
  }
  for (const FaultKind kind : {FaultKind::machine_crash, FaultKind::false_eviction}) {
    Coverage total =
        run_with_fault_at_every_step(create_plain_scenario(instructions), kind, kScheduleCount);
    EXPECT_GT(total["node: restored arrivals"], 0);
    EXPECT_EQ(total["replay: missed"], 0);
  }
}

// Rank 0 reads the region between its release and the barrier that frees it.
TEST(EarlyArrival, IsNotRepeatedAfterItsBarrierHasFreedARegion) {
  constexpr CellIndex kTemporaryCell = 2 * kRankCount;
  Instructions reader = create_steps(kCellAtRank0);
  reader.insert(reader.end() - 1, verify_cell(kTemporaryCell, 0));
  reader.insert(reader.begin(), read_cell(kTemporaryCell));
  Scenario scenario =
      create_plain_scenario({reader,
                             repeat_instructions(3, {kBarrier}),
                             {kBarrier, kBarrier, {Opcode::free_region, kTemporaryCell}, kBarrier}});
  scenario.program.region_sizes.push_back(kRankCount * kPageSize);
  scenario.program.cells.push_back({1, kPageSize});
  scenario.program.temporary_cell_count = 1;
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::machine_crash, kScheduleCount);
  EXPECT_GT(total["node: restored arrivals"], 0);
  EXPECT_GT(total["worker: region freed"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
