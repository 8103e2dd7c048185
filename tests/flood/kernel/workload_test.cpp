#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "flood/kernel/kernel.h"
#include "flood/kernel/partition.h"
#include "flood/kernel/row_bands.h"
#include "flood/kernel/seeded_terrain.h"
#include "flood/kernel/serial_solver.h"

namespace tidemark::flood {
namespace {

constexpr int64_t kStepCount = 40;

RunResult run_serially(const Model& model) {
  const PrivateGrid grid(model.terrain->get_extent());
  return solve_serially(model, grid.get_view(), {.step_count = kStepCount});
}

// Advances the parts in reverse order, so that a read of the next time level changes the result.
RunResult run_in_parts(const Model& model, const std::vector<Rectangle>& parts) {
  const PrivateGrid storage(model.terrain->get_extent());
  const GridView& grid = storage.get_view();
  std::vector<Kernel> kernels;
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
    initialize_part(*model.terrain, grid, *part);
    kernels.emplace_back(model, grid, *part);
  }
  RunResult result{{.step_count = kStepCount}, static_cast<int>(parts.size())};
  for (int64_t step = 0; step < kStepCount; ++step) {
    for (Kernel& kernel : kernels) {
      for (const uint64_t inflow : kernel.advance_part(step)) {
        result.summary.counter_total.add_inflow(inflow);
      }
    }
  }
  for (const Rectangle& part : parts) result.summary.merge(summarize_part(grid, part, kStepCount));
  return result;
}

TEST(Workload, ChecksumIsIndependentOfDecomposition) {
  for (const double wet_fraction : {0.3, 0.6, 1.0}) {
    const SeededTerrain terrain(67, 131, wet_fraction, 7);
    Model model = terrain.create_model();
    model.is_random = wet_fraction == 1;
    const uint64_t expected = run_serially(model).compute_checksum();
    for (const auto& [name, layout] : get_layouts_by_name()) {
      for (const int worker_count : {2, 7, 64, 4000}) {
        const auto parts = partition_terrain(terrain, layout, worker_count);
        EXPECT_EQ(run_in_parts(model, parts).compute_checksum(), expected)
            << name << ", " << worker_count << " workers, wet fraction " << wet_fraction;
      }
    }
  }
}

// The constant was computed by an unoptimized scalar build.
TEST(Workload, ChecksumIsIndependentOfCpuAndWorkFactor) {
  const SeededTerrain terrain(67, 131, 0.6, 7);
  Model model = terrain.create_model();
  for (const int work_factor : {1, 3}) {
    model.work_factor = work_factor;
    EXPECT_EQ(run_serially(model).compute_checksum(), 0xac8411ff38bf286b);
  }
}

// ThreadSanitizer does not know the barriers of libgomp.
#ifndef __SANITIZE_THREAD__
TEST(Workload, ChecksumIsIndependentOfThreadCount) {
  for (const TimeScheme scheme : {TimeScheme::kBuffered, TimeScheme::kStaged}) {
    for (const double wet_fraction : {0.3, 1.0}) {
      // With 7 threads, some bands are empty.
      const SeededTerrain terrain(wet_fraction == 1 ? 5 : 67, 131, wet_fraction, 7);
      Model model = terrain.create_model();
      model.time_scheme = scheme;
      model.is_random = wet_fraction == 1;
      const uint64_t expected = run_serially(model).compute_checksum();
      for (const int thread_count : {3, 7}) {
        model.thread_count = thread_count;
        EXPECT_EQ(run_serially(model).compute_checksum(), expected)
            << thread_count << " threads, wet fraction " << wet_fraction;
      }
    }
  }
}
#endif

TEST(Workload, BandsHaveEqualCellCounts) {
  const std::vector<ActiveRun> runs{{0, {0, 99}}, {2, {0, 6}}, {3, {0, 2}}, {4, {0, 2}},
                                    {4, {7, 9}},  {5, {0, 6}}, {8, {0, 99}}};
  std::vector<std::pair<int64_t, int64_t>> bounds;
  for (const Range band : split_into_bands(runs, {1, 8}, 3))
    bounds.emplace_back(band.begin, band.end);
  EXPECT_EQ(bounds, (decltype(bounds){{1, 3}, {3, 5}, {5, 8}}));
}

TEST(Workload, ChecksumDetectsOneChangedBitAndCounterErrors) {
  const SeededTerrain terrain(20, 21, 0.6, 7);
  const PrivateGrid storage(terrain.get_extent());
  const GridView& grid = storage.get_view();
  const RunResult result = solve_serially(terrain.create_model(), grid, {.step_count = kStepCount});
  std::vector<double*> arrays{grid.bed, grid.max_depth};
  for (const TimeLevel& level : grid.levels) {
    for (double* array : level.get_arrays()) arrays.push_back(array);
  }
  for (double* array : arrays) {
    const double original = std::exchange(array[45], std::nextafter(array[45], 1e9));
    EXPECT_NE(summarize_part(grid, grid.extent, kStepCount).grid_hash, result.summary.grid_hash);
    array[45] = original;
  }
  for (const Counter error : {Counter{.volume = 1}, Counter{.update_count = 1}}) {
    RunResult changed = result;
    changed.summary.add_counter(error);
    EXPECT_NE(changed.compute_checksum(), result.compute_checksum());
  }
}

TEST(Workload, WetCellsHaveRequestedFractionAndChangeInEachStep) {
  for (const double wet_fraction : {0.3, 0.6, 1.0}) {
    const SeededTerrain terrain(200, 301, wet_fraction, 1);
    const Summary summary = run_serially(terrain.create_model()).summary;
    const double wet_cell_count = summary.wet_cell_count;
    EXPECT_NEAR(wet_cell_count / summary.cell_count, wet_fraction, 0.01);
    // The exceptions are films on the beach that are too thin to flow.
    EXPECT_GT(summary.changed_wet_cell_count / wet_cell_count, 0.999);
  }
}

TEST(Partition, BalancesWetCells) {
  const SeededTerrain terrain(1000, 1201, 0.3, 1);
  for (const auto& [name, layout] : get_layouts_by_name()) {
    for (const Rectangle& part : partition_terrain(terrain, layout, 11)) {
      double wet_cell_count = 0;
      for (int64_t row = part.rows.begin; row < part.rows.end; ++row) {
        for (const Range run : terrain.Terrain::find_wet_runs(row)) {
          wet_cell_count += run.intersect(part.columns).size();
        }
      }
      EXPECT_NEAR(wet_cell_count / (0.3 * 1000 * 1201 / 11), 1, 0.04) << name;
    }
  }
}

TEST(Partition, CoversGridOf48GigabytesWithoutAllocatingIt) {
  const SeededTerrain terrain(27'386, 27'387, 0.6, 1);
  for (const auto& [name, layout] : get_layouts_by_name()) {
    int64_t cell_count = 0;
    for (const Rectangle& part : partition_terrain(terrain, layout, 4000)) {
      EXPECT_FALSE(part.empty()) << name;
      cell_count += part.count_cells();
    }
    EXPECT_EQ(cell_count, terrain.get_extent().count_cells()) << name;
  }
}

}  // namespace
}  // namespace tidemark::flood
