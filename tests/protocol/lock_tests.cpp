// The placement of lock managers, and the paths that shorten a handover.
#include <gtest/gtest.h>

#include "protocol/scenario_runner.h"
#include "protocol/sync/lock_manager.h"

namespace tidemark::simulator {
namespace {

TEST(LockManagers, AnEvictionMovesOnlyThoseOfTheEvictedNode) {
  constexpr uint32_t kNodeCount = 16;
  constexpr NodeId kEvictedNode{5};
  Configuration before;
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    before.members.push_back({NodeId{index}, 1});
    before.shards.push_back({{{NodeId{index}, true}, {NodeId{(index + 1) % kNodeCount}, true}}});
  }
  before.shards.push_back(before.shards.front());
  Configuration after = before;
  std::erase(after.members, Member{kEvictedNode, 1});
  for (ShardPlacement& shard : after.shards)
    std::erase(shard.replicas, Replica{kEvictedNode, true});

  std::map<NodeId, unsigned> lock_counts;
  for (uint64_t index = 0; index < uint64_t{100} * kNodeCount; ++index) {
    const NodeId manager = get_lock_manager(before, LockId{index});
    ++lock_counts[manager];
    if (index < before.get_worker_count()) {
      EXPECT_EQ(to_index(manager), index);
    }
    EXPECT_EQ(get_lock_manager(after, LockId{index}) == manager, manager != kEvictedNode);
  }
  for (const auto& [node, lock_count] : lock_counts) EXPECT_NEAR(lock_count, 100, 5);
}

// Every acquire follows a write, and every diff is bulk data, so each token is requested early.
TEST(TokenPrefetch, KeepsMutualExclusionAndFencingUnderFaults) {
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    programs[rank] = repeat_instructions(2, {increment_cell(kRankCount * 2 + rank), acquire_lock(1),
                                             increment_cell(kCellAtRank0), release_lock(1)});
    programs[rank].insert(programs[rank].end(), {kBarrier, verify_cell(kCellAtRank0, 6)});
  }
  Scenario scenario = create_scenario(programs);
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    scenario.program.cells.push_back({0, rank * kPageSize + 16});
  }
  scenario.options.max_control_payload_size = 1;
  EXPECT_EQ(run_with_many_schedules(scenario)["job: succeeded"], 300);
  for (const FaultKind kind : {FaultKind::machine_crash, FaultKind::false_eviction}) {
    EXPECT_GT(run_with_fault_at_every_step(scenario, kind)["worker: restarted"], 0);
  }
}

TEST(TimedAcquire, SucceedsAtOnceOnAFreeLockWhoseTokenIsOnAnotherNode) {
  std::array<Instructions, kRankCount> programs;
  for (uint32_t round = 0; round < 2 * kRankCount; ++round) {
    Instructions& program = programs[round % kRankCount];
    program.insert(program.end(), {acquire_lock(1), release_lock(1)});
    for (Instructions& instructions : programs) instructions.push_back(kBarrier);
  }
  Scenario scenario = create_scenario(programs);
  scenario.behavior.polls_locks = true;
  Coverage total = run_with_many_schedules(scenario);
  EXPECT_EQ(total["job: succeeded"], 300);
  EXPECT_GT(total["LockQuery"], 0);
  EXPECT_EQ(total["worker: acquire timed out"], 0);
}

TEST(TimedAcquire, PollingKeepsMutualExclusionUnderFaults) {
  Instructions program =
      repeat_instructions(2, {acquire_lock(1), increment_cell(kCellAtRank0), release_lock(1)});
  program.insert(program.end(), {kBarrier, verify_cell(kCellAtRank0, 6)});
  Scenario scenario = create_scenario({program, program, program});
  scenario.behavior.polls_locks = true;
  Coverage total = run_with_many_schedules(scenario);
  EXPECT_EQ(total["job: succeeded"], 300);
  EXPECT_GT(total["worker: acquire timed out"], 0);
  EXPECT_GT(run_with_fault_at_every_step(scenario, FaultKind::machine_crash)["worker: restarted"],
            0);
}

// Ranks 0 and 1 share a lock, while the home keeps changing the counter's page under another lock.
TEST(LockGrants, CarryACounterPastUnrelatedWritesOfItsPage) {
  constexpr CellIndex kUnrelatedCell = kRankCount * 2;
  std::array<Instructions, kRankCount> programs;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    const uint64_t lock = rank == 2 ? 2 : 1;
    const CellIndex cell = rank == 2 ? kUnrelatedCell : kCellAtRank2;
    programs[rank] =
        repeat_instructions(4, {acquire_lock(lock), increment_cell(cell), release_lock(lock)});
    programs[rank].insert(programs[rank].end(),
                          {kBarrier, verify_cell(kCellAtRank2, 8), verify_cell(kUnrelatedCell, 4)});
  }
  Scenario scenario = create_scenario(programs);
  scenario.program.cells.push_back({0, 2 * kPageSize + 16});
  Coverage total = run_with_many_schedules(scenario);
  EXPECT_EQ(total["job: succeeded"], 300);
  EXPECT_GT(run_with_fault_at_every_step(scenario, FaultKind::machine_crash)["worker: restarted"],
            0);
}

}  // namespace
}  // namespace tidemark::simulator
