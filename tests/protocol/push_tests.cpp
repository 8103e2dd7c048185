// How the changes of a barrier reach the nodes that cache the pages.
#include <gmock/gmock.h>

#include "common/pages.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

constexpr uint64_t kStepCount = 5;

// In each step, every rank increments its own cell of one page in `commit_count` intervals, and
// then checks the cells of all ranks.
Scenario create_shared_page_scenario(uint64_t commit_count, uint64_t step_count = kStepCount) {
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    Instructions& program = programs[rank];
    for (uint64_t step = 1; step <= step_count; ++step) {
      for (uint64_t commit = 0; commit < commit_count; ++commit) {
        program.insert(program.end(),
                       {acquire_lock(rank), increment_cell(rank), release_lock(rank)});
      }
      program.push_back(kBarrier);
      for (CellIndex cell = 0; cell < kRankCount; ++cell) {
        program.push_back(verify_cell(cell, step * commit_count));
      }
      program.push_back(kBarrier);
    }
  }
  Scenario scenario = create_scenario(programs);
  // Adjacent bytes of one word (I4).
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    scenario.program.cells[cell] = {.offset = kPageSize / 2 + cell, .size = 1};
  }
  scenario.options.max_combined_page_count = 0;
  return scenario;
}

TEST(Patches, MergeTheDiffsOfSeveralWritersInVersionOrder) {
  Coverage coverage = run_with_many_schedules(create_shared_page_scenario(3), 100);
  EXPECT_GT(coverage["node: patched pages"], 0);
  EXPECT_GT(coverage["node: reordered local diffs"], 0);
}

TEST(Patches, AreReplacedByWholePagesBeyondTheLogLimit) {
  Scenario scenario = create_shared_page_scenario(3);
  scenario.options.max_logged_page_size = 1;
  Coverage coverage = run_with_many_schedules(scenario, 100);
  EXPECT_GT(coverage["node: pushed pages"], 0);
  EXPECT_EQ(coverage["node: patched pages"], 0);
}

// Rank 0 alone writes its page in the first steps, so its diffs become early delta records. Then
// rank 1 also writes that page, before or after rank 0 according to the schedule.
Scenario create_early_update_scenario() {
  constexpr uint64_t kSoleWriterStepCount = 4;
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    Instructions& program = programs[rank];
    for (uint64_t step = 1; step <= kSoleWriterStepCount + kStepCount; ++step) {
      const uint64_t shared_step_count = step - std::min(step, kSoleWriterStepCount);
      if (rank == 0 || (rank == 1 && shared_step_count != 0)) {
        program.push_back(write_cell(rank, rank == 0 ? step : shared_step_count));
      }
      program.insert(program.end(), {kBarrier, verify_cell(kCellAtRank0, step),
                                     verify_cell(kCellAtRank1, shared_step_count), kBarrier});
    }
  }
  Scenario scenario = create_scenario(programs);
  scenario.program.cells[kCellAtRank0] = {.offset = 0, .size = 1};
  scenario.program.cells[kCellAtRank1] = {.offset = 1, .size = 1};
  scenario.options.max_combined_page_count = 0;
  return scenario;
}

TEST(EarlyUpdates, MergeWithTheSubscribersOwnLaterWrites) {
  Coverage coverage = run_with_many_schedules(create_early_update_scenario());
  EXPECT_GT(coverage["node: early pages"], 0);
  EXPECT_GT(coverage["node: pages patched with deltas"], 0);
}

TEST(EarlyUpdates, InvalidateThePagesWhoseDiffsWereDropped) {
  Scenario scenario = create_early_update_scenario();
  scenario.options.max_logged_page_size = 1;
  EXPECT_EQ(run_with_many_schedules(scenario, 100)["node: early pages"], 0);
}

// Each rank increments its own word of one page, and has its diffs prepared.
Scenario create_bulk_scenario() {
  Scenario scenario = create_shared_page_scenario(1, 2);
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    scenario.program.cells[cell] = {.offset = kPageSize / 2 + size_t{8} * cell, .size = 8};
  }
  scenario.options.max_outbox_size = 0;
  scenario.options.max_exact_notice_count = 1;
  return scenario;
}

TEST(CheckedRecords, OfSeparateWordsNeverMismatch) {
  Scenario scenario = create_bulk_scenario();
  scenario.options.max_exact_notice_count = SIZE_MAX;
  Coverage coverage = run_with_many_schedules(scenario, 50);
  EXPECT_GT(coverage["checked: records at homes"], 0);
  EXPECT_GT(coverage["node: patched pages"], 0);
  EXPECT_EQ(coverage["checked: rejected by a home"], 0);
  EXPECT_EQ(coverage["checked: mismatch in a cache"], 0);
}

TEST(CheckedRecords, OfOneWordFallBackToMaskedRecordsAndFetches) {
  Scenario scenario = create_shared_page_scenario(1);
  scenario.options.max_outbox_size = 0;
  Coverage coverage = run_with_many_schedules(scenario, 50);
  EXPECT_GT(coverage["checked: rejected by a home"], 0);
  EXPECT_GT(coverage["checked: mismatch in a cache"], 0);
}

TEST(Backups, GetNoEchoAndCopyPagesFromTheirReplicasDespiteACrash) {
  Coverage coverage =
      run_with_fault_at_every_step(create_bulk_scenario(), FaultKind::machine_crash);
  EXPECT_GT(coverage["checked: crash while prepared"], 0);
  EXPECT_GT(coverage["backup: diffs without an echo"], 0);
  EXPECT_GT(coverage["backup: copied pages"], 0);
}

// The first two pages are hot, and exceed the limit of a grant together.
Scenario create_deferral_scenario(const std::array<Instructions, kRankCount>& programs) {
  Scenario scenario = create_scenario(programs);
  for (uint32_t rank = 0; rank < kRankCount; ++rank)
    scenario.program.cells[kRankCount + rank].offset = 2 * kPageSize + size_t{8} * (rank + 1);
  scenario.behavior = {
      .drop_percent = 0, .prefetch_percent = 0, .second_thread_percent = 0, .hot_pages = 0b11};
  scenario.options.max_combined_page_count = 0;
  scenario.options.max_refreshed_block_count = 1;
  return scenario;
}

// In each step, rank 1 writes two pages that rank 0 reads after the barrier. Rank 0 acquires the
// lock of those writes before that barrier, and reads the pages there too if `reads_under_lock`.
uint64_t count_deferred_pages(bool reads_under_lock) {
  const Instructions reads{read_cell(kCellAtRank0), read_cell(kCellAtRank1)};
  std::array<Instructions, kRankCount> programs;
  for (uint64_t step = 1; step <= 8 * kStepCount; ++step) {
    programs[0].push_back(acquire_lock(0));
    if (reads_under_lock) programs[0].insert(programs[0].end(), reads.begin(), reads.end());
    programs[0].insert(programs[0].end(),
                       {release_lock(0), kBarrier, verify_cell(kCellAtRank0, step),
                        verify_cell(kCellAtRank1, step), kBarrier});
    programs[1].insert(programs[1].end(),
                       {acquire_lock(0), write_cell(kCellAtRank0, step),
                        write_cell(kCellAtRank1, step), release_lock(0), kBarrier, kBarrier});
    programs[2].insert(programs[2].end(), {kBarrier, kBarrier});
  }
  return run_with_many_schedules(create_deferral_scenario(programs),
                                 10)["node: deferred refreshes"];
}

TEST(Acquires, LeaveTheRefreshOfPagesToTheBarrierUnlessTheCriticalSectionReadsThem) {
  EXPECT_GT(count_deferred_pages(false), 4 * count_deferred_pages(true));
}

// Rank 1 writes two pages in the first of three phases, and rank 0 reads them in `reading_phase`.
uint64_t count_deferred_pages_in_phases(uint64_t reading_phase) {
  std::array<Instructions, kRankCount> programs;
  for (uint64_t step = 1; step <= 8 * kStepCount; ++step) {
    programs[1].insert(programs[1].end(),
                       {write_cell(kCellAtRank0, step), write_cell(kCellAtRank1, step)});
    for (uint64_t phase = 0; phase < 3; ++phase) {
      if (phase == reading_phase) {
        programs[0].insert(programs[0].end(),
                           {verify_cell(kCellAtRank0, step), verify_cell(kCellAtRank1, step)});
      }
      for (Instructions& program : programs) program.push_back(kBarrier);
    }
  }
  Scenario scenario = create_deferral_scenario(programs);
  enable_checkpoints(scenario, {.output_percent = 0, .request_percent = 0});
  return run_with_many_schedules(scenario, 5)["node: deferred refreshes"];
}

TEST(Barriers, LeaveTheRefreshOfPagesToTheNextOneUnlessThePhaseReadsThem) {
  EXPECT_GT(count_deferred_pages_in_phases(2), 4 * count_deferred_pages_in_phases(1));
}

TEST(Patches, DelayTheBarrierThatOvertakesThem) {
  Scenario scenario = create_shared_page_scenario(1);
  scenario.options.max_control_payload_size = 1;
  scenario.timing.bulk_delay = 2000;
  EXPECT_GT(run_with_many_schedules(scenario, 100)["node: patched pages"], 0);
}

TEST(Patches, OmitTheStagedDiffsOfAKilledWorker) {
  Scenario scenario = create_shared_page_scenario(1);
  scenario.options.max_control_payload_size = 1;
  scenario.faults = {{FaultKind::worker_kill, "StageDiff", 1}};
  EXPECT_GT(run_with_many_schedules(scenario, 100)["worker: restarted"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
