// The initial homes of a region follow the ranks' first fetches.
#include <gmock/gmock.h>

#include "protocol/placement/first_touch_survey.h"
#include "protocol/placement/strip_read_ahead.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Four ranks share 4,000 pages. A negative page stands for a rank that has touched none.
std::vector<uint64_t> infer_parts(const std::array<int, 4>& pages) {
  std::map<Rank, uint64_t> first_pages;
  for (uint32_t rank = 0; rank < pages.size(); ++rank) {
    if (pages[rank] >= 0) first_pages[Rank{rank}] = pages[rank];
  }
  return infer_part_pages(first_pages, pages.size(), 4000, 4);
}

TEST(FirstTouches, OfDisplacedStripsBeginTheParts) {
  EXPECT_THAT(infer_parts({20, 700, 1500, 2600}), ElementsAre(0, 700, 1500, 2600, 4000));
}

TEST(FirstTouches, OfMissingRanksAreInterpolated) {
  EXPECT_THAT(infer_parts({0, -1, 1500, -1}), ElementsAre(0, 750, 1500, 2750, 4000));
  EXPECT_THAT(infer_parts({-1, -1, 1500, -1}), IsEmpty());
}

TEST(FirstTouches, NearTheStartsOfEqualStripsConfirmThem) {
  EXPECT_THAT(infer_parts({0, 980, 2010, 3000}), ElementsAre(0, 1000, 2000, 3000, 4000));
}

TEST(FirstTouches, AnywhereInEqualStripsOrTheirHalosKeepEqualParts) {
  EXPECT_THAT(infer_parts({999, 1400, 1950, 3999}), IsEmpty());
}

TEST(FirstTouches, OfColumnsTilesAndReversedRanksKeepEqualParts) {
  EXPECT_THAT(infer_parts({0, 1, 2, 3}), IsEmpty());
  EXPECT_THAT(infer_parts({0, 2, 2000, 2002}), IsEmpty());
  EXPECT_THAT(infer_parts({3000, 2000, 1000, 0}), IsEmpty());
}

TEST(FirstTouches, OfMostRanksInDifferentColumnsGiveTheRowSize) {
  EXPECT_EQ(infer_row_size({{20000, 0}, {}, {20000, 800}, {20000, 1600}}), 20000);
  EXPECT_EQ(infer_row_size({{20000, 0}, {}, {20000, 800}, {20008, 1600}}), 0);
  EXPECT_EQ(infer_row_size({{20000, 0}}), 0);
  EXPECT_EQ(infer_row_size({{}, {}}), 0);
}

TEST(FirstTouches, InTheBoundaryColumnOfRowStripsOrInTilesGiveNoRowSize) {
  EXPECT_EQ(infer_row_size({{20000, 0}, {20000, 0}, {20000, 0}}), 0);
  EXPECT_EQ(infer_row_size({{20000, 0}, {20000, 4000}, {20000, 0}, {20000, 4000}}), 0);
  EXPECT_EQ(infer_row_size(
                {{20000, 0, 3900}, {20000, 4000, 3900}, {20000, 8, 2900}, {20000, 3000, 4000}}),
            0);
}

TEST(FirstTouches, LimitTheReadAheadFromWithinAStrip) {
  HomeMap map(2);
  map.add_region({"grid", 16 * kBlockSize});
  const auto count_items = [&](Rank rank) {
    FetchRequest request{.prefetched_items = {{BlockId{9}, kAllPages}}};
    for (uint32_t block = 1; block < 9; ++block) {
      request.items.push_back({.block = BlockId{block},
                               .pages = kAllPages,
                               .optional_pages = block == 1 ? kAllPages - 1 : kAllPages});
    }
    request = limit_read_ahead(map, rank, request);
    return request.items.size() + request.prefetched_items.size();
  };
  EXPECT_EQ(count_items(Rank{0}), 9);
  map.place_regions({{BlockId{0}}, {0, 4 * kPagesPerBlock + 10, 16 * kPagesPerBlock}});
  EXPECT_EQ(count_items(Rank{0}), 5);
  EXPECT_EQ(count_items(Rank{1}), 9);
}

// Of 12 pages, the ranks use those from 0, 2 and 5.
Scenario create_strip_scenario() {
  constexpr std::array<uint64_t, kRankCount> kFirstPages{0, 2, 5};
  std::array<Instructions, kRankCount> instructions;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    instructions[cell] = repeat_instructions(3, {increment_cell(cell), kBarrier});
    instructions[cell].push_back(verify_cell((cell + 1) % kRankCount, 3));
  }
  Scenario scenario = create_scenario(instructions);
  scenario.program.region_sizes[0] = 12 * kPageSize;
  for (CellIndex cell = 0; cell < kRankCount; ++cell) {
    scenario.program.cells[cell].offset = kFirstPages[cell] * kPageSize;
    scenario.program.cells[kRankCount + cell].offset = kFirstPages[cell] * kPageSize + 8;
  }
  scenario.behavior = {.prefetch_percent = 0};
  scenario.options.min_surveyed_part_page_count = 4;
  scenario.options.migration_period = 1;
  scenario.options.large_write_size = 1;
  scenario.timing.bulk_delay = 100 * scenario.timing.control_delay;
  scenario.timing.slow_component_percent = 0;
  return scenario;
}

TEST(FirstTouches, SaveTheMigrationOfDisplacedStrips) {
  Scenario scenario = create_strip_scenario();
  EXPECT_EQ(run_with_many_schedules(scenario, 20)["node: migrated pages"], 0);
  scenario.options.min_surveyed_part_page_count = 5;
  EXPECT_GT(run_with_many_schedules(scenario, 20)["node: migrated pages"], 0);
}

TEST(FirstTouches, GiveAllProcessesOneRowSizeDespiteACrashAtEveryStep) {
  Scenario scenario = create_strip_scenario();
  scenario.options.has_page_orders = true;
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::machine_crash);
  EXPECT_GT(total["order: row size"], 0);
  EXPECT_GT(total["order: provisional page"], 0);
}

TEST(FirstTouches, GiveARowSizeAfterAnEarlierSurveyHasTimedOut) {
  constexpr CellIndex kInputCell = 2 * kRankCount;
  std::array<Instructions, kRankCount> instructions{Instructions{increment_cell(kInputCell)}};
  for (CellIndex index = 0; index < kRankCount; ++index) {
    instructions[index].push_back(kBarrier);
    instructions[index].push_back(increment_cell(kInputCell + 1 + index));
  }
  Scenario scenario = create_scenario(instructions);
  scenario.program.region_sizes = {kRankCount * kPageSize, 12 * kPageSize, 15 * kPageSize};
  scenario.program.cells.push_back({1, 0});
  for (size_t index = 0; index < kRankCount; ++index)
    scenario.program.cells.push_back({2, 8 * index});
  scenario.behavior.prefetch_percent = scenario.behavior.second_thread_percent = 0;
  scenario.options.min_surveyed_part_page_count = 4;
  scenario.options.has_page_orders = true;
  scenario.timing.bulk_delay = 100 * scenario.timing.control_delay;
  scenario.timing.slow_component_percent = 0;
  EXPECT_GT(run_with_many_schedules(scenario, 20)["order: row size"], 0);
}

TEST(FirstTouches, SurviveACrashAtEveryStep) {
  Coverage total = run_with_fault_at_every_step(create_strip_scenario(), FaultKind::machine_crash);
  EXPECT_GT(total["placement: unequal parts"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
