// Races between a barrier and a worker's second thread, which random programs rarely reach.
#include <gtest/gtest.h>

#include "common/pages.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

constexpr uint64_t kScheduleCount = 2000;

// Ranks 0 and 1 share a node. No rank stores its position.
Scenario create_two_node_scenario(const std::array<Instructions, kRankCount>& rank_instructions) {
  Scenario scenario = create_scenario(rank_instructions);
  scenario.layout = create_layout(2, kRankCount, 2);
  scenario.program.is_restartable = false;
  scenario.timing.slow_component_percent = 40;
  scenario.behavior.prefetch_percent = 0;
  return scenario;
}

// Gives the rank's second thread a cell in the page of `neighbor`.
void add_second_thread_cell(Program& program, uint32_t rank, CellIndex neighbor) {
  program.ranks[rank].second_thread_cells = {static_cast<CellIndex>(program.cells.size())};
  program.cells.push_back({0, program.cells[neighbor].offset + 64});
}

TEST(P2, ABarrierInvalidatesAPageThatAnotherWorkerIsStillFetching) {
  Scenario scenario = create_two_node_scenario({
      repeat_instructions(6, {read_cell(kCellAtRank2), read_cell(kCellAtRank1), kBarrier}),
      repeat_instructions(6, {kBarrier}),
      repeat_instructions(6,
                          {increment_cell(kCellAtRank2), increment_cell(kCellAtRank1), kBarrier}),
  });
  // Both cells are in rank 2's third of the region, in blocks that evict each other.
  scenario.program.region_sizes = {6 * kBlockSize};
  scenario.program.cells[kCellAtRank1].offset = 4 * kBlockSize;
  scenario.program.cells[kCellAtRank2].offset = 5 * kBlockSize;
  scenario.options.max_cached_page_count = 1;
  scenario.options.max_control_payload_size = 1;
  scenario.timing.bulk_delay = 300;
  scenario.behavior.drop_percent = 30;
  add_second_thread_cell(scenario.program, 1, kCellAtRank2);
  EXPECT_GT(run_with_many_schedules(scenario, kScheduleCount)["node: evicted pages"], 0);
}

// `reader` keeps reading its own page, which moves to `writer`.
Scenario create_migration_scenario(uint32_t reader, uint32_t writer) {
  std::array<Instructions, kRankCount> programs;
  programs.fill(repeat_instructions(8, {kBarrier}));
  programs[reader] = repeat_instructions(8, {read_cell(reader), kBarrier});
  programs[writer] =
      repeat_instructions(8, {increment_cell(reader), acquire_lock(1), release_lock(1),
                              acquire_lock(1), release_lock(1), kBarrier});
  Scenario scenario = create_two_node_scenario(programs);
  scenario.options.migration_period = 1;
  scenario.behavior.drop_percent = 50;
  scenario.behavior.second_thread_percent = 25;
  add_second_thread_cell(scenario.program, reader, reader);
  return scenario;
}

TEST(I4, ATwinSurvivesTheMoveOfItsPageWithinANode) {
  const Scenario scenario = create_migration_scenario(0, 1);
  EXPECT_GT(run_with_many_schedules(scenario, kScheduleCount)["node: migrated pages"], 0);
}

// The backup may execute a commit of the new home before its node learns of the barrier's end.
TEST(I4, ATwinSurvivesTheMoveOfItsPageToAShardWithALocalBackup) {
  Scenario scenario = create_migration_scenario(1, 2);
  scenario.layout = create_layout(3, kRankCount, 3);
  EXPECT_GT(run_with_many_schedules(scenario, kScheduleCount)["node: migrated pages"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
