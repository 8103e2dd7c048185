#include <gtest/gtest.h>

#include "common/pages.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

constexpr uint64_t kStepCount = 8;
constexpr size_t kBlocksPerRank = 8;

// Every rank fills its own blocks, and then increments its cell of a page in the region's last
// block, which a shard copy reaches last.
Scenario create_hot_page_scenario() {
  constexpr size_t kRegionSize = kRankCount * kBlocksPerRank * kBlockSize;
  constexpr CellIndex kFirstFillCell = 2 * kRankCount;
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    Instructions& program = programs[rank];
    for (size_t block = 0; block < kBlocksPerRank; ++block) {
      program.push_back(write_cell(kFirstFillCell + rank * kBlocksPerRank + block, 1));
    }
    for (uint64_t step = 1; step <= kStepCount; ++step) {
      program.insert(program.end(), {increment_cell(rank), kBarrier,
                                     verify_cell((rank + 1) % kRankCount, step), kBarrier});
    }
  }
  Scenario scenario = create_scenario(programs);
  scenario.program.region_sizes = {kRegionSize};
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    scenario.program.cells[cell] = {.offset = kRegionSize - 1 - cell, .size = 1};
  }
  for (size_t offset = kBlockSize / 2; offset < kRegionSize; offset += kBlockSize) {
    scenario.program.cells.push_back({.offset = offset});
  }
  scenario.options.min_combining_node_count = 2;
  return scenario;
}

TEST(CombinedPages, StagedWritesCommitWhileTheirShardIsCopied) {
  Scenario scenario = create_hot_page_scenario();
  // Commits continue during the copy only if two replicas survive.
  scenario.layout = create_layout(kRankCount + 1, kRankCount, 3);
  scenario.layout.spare_count = 1;
  scenario.options.copy_window_block_count = 1;
  scenario.behavior.drop_percent = 0;
  scenario.behavior.staging_percent = 100;
  scenario.timing.membership_delay = 1;
  scenario.timing.channel_delay = 300;
  scenario.timing.bulk_delay = 2000;
  scenario.options.max_control_payload_size = 1;
  uint64_t restored_page_count = 0;
  uint64_t commit_count = 0;
  for (uint64_t step_count = 40; step_count < 100; step_count += 3) {
    scenario.faults = {{FaultKind::machine_crash, "StageRequest", step_count}};
    Coverage coverage = run_with_many_schedules(scenario, 5);
    restored_page_count += coverage["node: restored combined pages"];
    commit_count += coverage["copy: commit during a copy"];
  }
  EXPECT_GT(restored_page_count, 0);
  EXPECT_GT(commit_count, 0);
}

// Ranks 0 and 1 increment a cell under a lock in each step. Rank 2 has only the lock at first, so
// its node gets the writes of some grants but no diff of a barrier. Then it increments the cell
// too.
Scenario create_late_user_scenario() {
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    Instructions& program = programs[rank];
    const Instructions step{acquire_lock(0), increment_cell(kCellAtRank0), release_lock(0),
                            kBarrier};
    program = repeat_instructions(
        kStepCount, rank == 2 ? Instructions{acquire_lock(0), release_lock(0), kBarrier} : step);
    program.insert(program.end(), step.begin(), step.end());
    program.push_back(verify_cell(kCellAtRank0, 2 * kStepCount + kRankCount));
  }
  Scenario scenario = create_scenario(programs);
  scenario.behavior.prefetch_percent = 0;
  scenario.options.min_combining_node_count = 1;
  scenario.options.max_control_payload_size = 1;
  return scenario;
}

TEST(CombinedPages, LateUserFetchesAWithheldPageAndKeepsTheWritesOfItsGrant) {
  EXPECT_GT(run_with_many_schedules(create_late_user_scenario(), 100)["CombinedPageReply"], 0);
}

TEST(CombinedPages, FetchOfAWithheldPageSurvivesAFailure) {
  Scenario scenario = create_late_user_scenario();
  for (const FaultKind kind : {FaultKind::machine_crash, FaultKind::spurious_epoch}) {
    for (const uint64_t step_count : {1, 2}) {
      scenario.faults = {{kind, "CombinedPageFetch", step_count}};
      EXPECT_GT(run_with_many_schedules(scenario, 20)[get_fault_name(kind)], 0);
    }
  }
}

// Two pages of rank 2 become combined. Ranks 0 and 1 then increment one each, until the pages
// expire by age and move to them at the next barrier.
Scenario create_moving_pages_scenario() {
  constexpr size_t kSharedStepCount = 3;
  constexpr size_t kExclusiveStepCount = 70;
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    Instructions& program = programs[rank];
    for (uint64_t step = 1; step <= kSharedStepCount; ++step) {
      if (rank == 2) program.insert(program.end(), {increment_cell(0), increment_cell(1)});
      program.insert(program.end(),
                     {kBarrier, verify_cell(0, step), verify_cell(1, step), kBarrier});
    }
    // The lock delays the arrival of rank 2 until its home has seen the increments.
    Instructions step = rank == 2 ? repeat_instructions(3, {acquire_lock(1), release_lock(1)})
                                  : Instructions{increment_cell(rank)};
    step.push_back(kBarrier);
    std::ranges::copy(repeat_instructions(kExclusiveStepCount, step), std::back_inserter(program));
  }
  Scenario scenario = create_scenario(programs);
  scenario.program.region_sizes = {2 * kRankCount * kPageSize};
  scenario.program.cells[0].offset = 4 * kPageSize;
  scenario.program.cells[1].offset = 5 * kPageSize;
  scenario.options.min_combining_node_count = 2;
  // The new homes must have no combined pages of their own, such as those with the positions.
  scenario.options.max_combined_page_count = 2;
  scenario.options.combined_idle_barrier_count = 1;
  scenario.options.migration_period = 1;
  scenario.options.large_write_size = scenario.options.min_first_write_count = 1;
  return scenario;
}

// The writers' shards still keep their last combined increments when the pages move.
TEST(CombinedPages, RecoveryReplaysNoOldWriteAtTheNewHome) {
  Scenario scenario = create_moving_pages_scenario();
  scenario.timing.membership_delay = 1;
  Fault& fault = scenario.faults.emplace_back(Fault{FaultKind::spurious_epoch, "MigrationReady"});
  while (run_with_many_schedules(scenario, 5)[get_fault_name(fault.kind)] != 0) ++fault.step_count;
  EXPECT_GT(fault.step_count, 1);
}

}  // namespace
}  // namespace tidemark::simulator
