#include <gmock/gmock.h>

#include "protocol/placement/first_moves.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

// Two regions of one size for 4 ranks. Only the first is written.
class FirstMovePlan : public testing::Test {
 protected:
  static constexpr uint32_t kWorkerCount = 4;
  static constexpr uint64_t kPageCount = 4000;
  static constexpr ShardId kUnmoved{kWorkerCount};

  FirstMovePlan() {
    map_.add_region({"written", kPageCount * kPageSize});
    second_region_page_ = uint64_t{to_index(map_.get_end_block())} * kPagesPerBlock;
    map_.add_region({"unwritten", kPageCount * kPageSize, map_.get_end_block()});
  }

  static BlockId get_block(uint64_t page) { return static_cast<BlockId>(page / kPagesPerBlock); }

  static void assign_range(HomeTable& table, uint64_t first_page, uint64_t end_page, ShardId home) {
    for (uint64_t page = first_page; page < end_page; ++page) {
      table.assign_pages({get_block(page), get_page_bit(page % kPagesPerBlock)}, home);
    }
  }

  // Expects that both regions get `homes`, which lists the end of each range with its home.
  void expect_homes(const std::vector<std::pair<uint64_t, ShardId>>& homes) {
    FirstMoves moves = plan_first_moves(map_, kWorkerCount, {writers_, {BlockId{0}}});
    moves.gaps.merge_table(moves.written_pages);
    auto range = homes.begin();
    for (uint64_t offset = 0; offset < second_region_page_; ++offset) {
      if (range != homes.end() && range->first == offset) ++range;
      for (const uint64_t page : {offset, second_region_page_ + offset}) {
        const HomeTable::BlockHomes* moved = moves.gaps.find_block(get_block(page));
        const unsigned index = page % kPagesPerBlock;
        const bool has_moved = moved != nullptr && (moved->pages & get_page_bit(index)) != 0;
        ASSERT_EQ(has_moved ? moved->get_home(index) : kUnmoved,
                  range == homes.end() ? kUnmoved : range->second)
            << page;
      }
    }
  }

  HomeMap map_{kWorkerCount};
  uint64_t second_region_page_ = 0;
  HomeTable writers_;
};

TEST_F(FirstMovePlan, TiledArraysOfNearlyEqualSizeShareTheirHomes) {
  assign_range(writers_, 0, 2000, ShardId{2});
  assign_range(writers_, 2000, kPageCount, ShardId{1});
  constexpr uint64_t kSize = kPageCount * kPageSize;
  const auto count_moved_pages = [&](uint64_t size) {
    HomeMap map{kWorkerCount};
    map.add_region({"written", kSize + 1});
    const BlockId first_block = map.get_end_block();
    map.add_region({"unwritten", size, first_block});
    uint64_t count = 0;
    plan_first_moves(map, kWorkerCount, {writers_, {BlockId{0}}})
        .written_pages.for_each_block([&](BlockId block, const HomeTable::BlockHomes& homes) {
          if (block >= first_block) count += count_pages(homes.pages);
        });
    return count;
  };
  EXPECT_EQ(count_moved_pages(kSize + 100 * kPageSize + 3), 62 * kPagesPerBlock);
  EXPECT_EQ(count_moved_pages(kSize - 200 * kPageSize + 3), 59 * kPagesPerBlock);
  EXPECT_EQ(count_moved_pages(kSize + 2), 0);
  EXPECT_EQ(count_moved_pages(2 * kSize + 3), 0);
}

TEST_F(FirstMovePlan, OmitsThePartsThatWouldExhaustAShard) {
  // An equal part has 100 pages. Rank 1 writes 500, and rank 2 writes 100 before a gap of 400.
  constexpr uint32_t kRankCount = 40;
  HomeMap map{kRankCount};
  map.add_region({"written", kPageCount * kPageSize});
  assign_range(writers_, 1000, 1500, ShardId{1});
  assign_range(writers_, 1500, 1600, ShardId{2});
  assign_range(writers_, 2000, 2300, ShardId{3});
  const auto count_moves = [&](uint64_t page_limit) {
    FirstMoves moves = plan_first_moves(map, kRankCount, {writers_, {BlockId{0}}});
    remove_oversized_moves(map, std::vector(kRankCount, page_limit), moves);
    moves.gaps.merge_table(moves.written_pages);
    std::array<uint64_t, 4> counts{};
    moves.gaps.for_each_block([&](BlockId, const HomeTable::BlockHomes& homes) {
      homes.for_each_part(
          [&](PageMask pages, ShardId home) { counts.at(to_index(home)) += count_pages(pages); });
    });
    return counts;
  };
  EXPECT_THAT(count_moves(1000), testing::ElementsAre(0, 500, 500, 300));
  EXPECT_THAT(count_moves(990), testing::ElementsAre(0, 0, 100, 300));
  EXPECT_THAT(count_moves(0), testing::ElementsAre(0, 0, 100, 300));
}

TEST_F(FirstMovePlan, UnwrittenEndsOfRowsFollowTheirRows) {
  constexpr uint64_t kRowPageCount = 100;
  for (uint64_t page = 0; page < kPageCount; page += kRowPageCount) {
    assign_range(writers_, page, page + 28, ShardId{page < 1500 ? 3U : 1U});
  }
  expect_homes({{1500, ShardId{3}}, {kPageCount, ShardId{1}}});
}

TEST_F(FirstMovePlan, LongGapsAndPagesThatHaveContentsOrHaveMovedStay) {
  assign_range(writers_, 10, 64, ShardId{1});
  assign_range(writers_, 70, 71, kNoSoleWriter);
  assign_range(writers_, 100, 150, ShardId{2});
  assign_range(writers_, 2000, 2050, ShardId{0});
  HomeTable earlier_moves;
  assign_range(earlier_moves, 2100, 2101, ShardId{3});
  map_.move_homes(earlier_moves);
  expect_homes({{10, kUnmoved},
                {70, ShardId{1}},
                {100, kUnmoved},
                {150, ShardId{2}},
                {2000, kUnmoved},
                {2100, ShardId{0}}});
}

TEST_F(FirstMovePlan, NothingFollowsARankThatInitializesTheDataForTheOthers) {
  assign_range(writers_, 0, 3000, ShardId{0});
  assign_range(writers_, 3010, 3020, ShardId{1});
  assign_range(writers_, 3030, kPageCount, ShardId{0});
  expect_homes({{3010, kUnmoved}, {3030, ShardId{1}}});
}

// Each rank first writes a page of a second region whose initial home is the next rank.
Scenario create_first_write_scenario() {
  constexpr CellIndex kFirstCell = 2 * kRankCount;
  std::array<Instructions, kRankCount> instructions;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    instructions[rank] = {write_cell(kFirstCell + (rank + 1) % kRankCount, 7), kBarrier,
                          verify_cell(kFirstCell + rank, 7), kBarrier};
  }
  Scenario scenario = create_scenario(instructions);
  scenario.program.region_sizes.push_back(kRankCount * kPageSize);
  for (size_t page = 0; page < kRankCount; ++page)
    scenario.program.cells.push_back({1, page * kPageSize});
  scenario.options.min_first_write_count = scenario.options.large_write_size = 1;
  scenario.behavior.staging_percent = 0;
  return scenario;
}

TEST(FirstWrites, MoveTheirPagesAtTheNextBarrier) {
  Scenario scenario = create_first_write_scenario();
  Coverage total = run_with_many_schedules(scenario, 50);
  EXPECT_GE(total["node: migrated pages"], 50 * kRankCount);
  EXPECT_GT(total["MigrationPrepare"], 0);
}

// A third region is unwritten and so takes the homes of the second. Its last page moves from shard
// 2 to shard 1, whose backup is on node 2. Rank 1 writes it after the barrier, and rank 2 within
// it.
TEST(FirstWrites, ALateReleaseDoesNotExposeTheNewHomeToTheOldOne) {
  Scenario scenario = create_first_write_scenario();
  Program& program = scenario.program;
  program.is_restartable = false;
  program.region_sizes.push_back(kRankCount * kPageSize);
  const auto first_cell = static_cast<CellIndex>(program.cells.size());
  program.cells.insert(program.cells.end(), {{2, 0}, {2, 2 * kPageSize}, {2, 2 * kPageSize + 8}});
  Instructions& writer = program.ranks[1].instructions;
  writer.insert(writer.begin() + 2,
                {acquire_lock(1), write_cell(first_cell + 1, 5), release_lock(1)});
  Instructions& other_writer = program.ranks[2].instructions;
  other_writer.insert(other_writer.begin(), read_cell(first_cell));
  other_writer.insert(other_writer.end() - 1, verify_cell(first_cell + 1, 5));
  program.ranks[2].second_thread_cells = {first_cell + 2};
  scenario.behavior = {.staging_percent = 100,
                       .drop_percent = 0,
                       .prefetch_percent = 0,
                       .second_thread_percent = 0,
                       .second_thread_wakeup_percent = 5};
  scenario.timing.stall_rules["BarrierRelease"] = {50, 100'000};
  scenario.timing.undamped_message_count = 100;
  EXPECT_GT(run_with_many_schedules(scenario, 500)["network: stall"], 0);
}

TEST(FirstWrites, LoseNoWriteWhenTheirEpochEnds) {
  for (const FaultKind kind :
       {FaultKind::machine_crash, FaultKind::worker_kill, FaultKind::spurious_epoch}) {
    EXPECT_GT(run_with_fault_at_every_step(create_first_write_scenario(), kind)["MigrationPages"],
              0);
  }
}

}  // namespace
}  // namespace tidemark::simulator
