#include "flood/kernel/kernel.h"

#include <cmath>
#include <memory>
#include <span>

#include "flood/kernel/row_bands.h"

namespace tidemark::flood {
namespace {

struct Step : StepCoefficients {
  const GridView& grid;
  TimeLevel current;
  TimeLevel next;
};

Step prepare_step(const Model& model, const GridView& grid, int64_t step) {
  return {compute_step_coefficients(model, (step + 1) * model.time_step_s, model.time_step_s), grid,
          grid.get_level(step), grid.get_level(step + 1)};
}

enum class Face { kEast, kSouth };

// Computes the next discharge through one face of `count` consecutive cells.
template <class Scheme>
void compute_discharges(const Step& step, Face face, int64_t index, int64_t count,
                        double* __restrict output) {
  const bool is_east = face == Face::kEast;
  const double* discharge = is_east ? step.current.east_discharge : step.current.south_discharge;
  compute_face_discharges<Scheme>(
      {is_east ? step.east_face : step.south_face, step.grid.bed + index,
       step.current.depth + index, discharge + index, is_east ? 1 : step.grid.get_stride(), count},
      output);
}

// `west` and `north` hold the next discharges through those faces of `count` consecutive cells.
template <class Scheme>
void compute_depths(const Step& step, int64_t index, int64_t count, const double* west,
                    const double* north) {
  const FaceCoefficients east_face = step.east_face;
  const FaceCoefficients south_face = step.south_face;
  const double* depth = step.current.depth + index;
  const double* east = step.next.east_discharge + index;
  const double* south = step.next.south_discharge + index;
  double* next_depth = step.next.depth + index;
  double* max_depth = step.grid.max_depth + index;
#pragma omp simd
  for (int64_t cell = 0; cell < count; ++cell) {
    const double partial = Scheme::add_net_inflow(east_face, depth[cell], west[cell], east[cell]);
    const double result = Scheme::add_net_inflow(south_face, partial, north[cell], south[cell]);
    const double previous_max = max_depth[cell];
    next_depth[cell] = result;
    max_depth[cell] = result > previous_max ? result : previous_max;
  }
}

// Consecutive interior cells of one row.
struct Run {
  int64_t index;
  int64_t count;
  // Scratch space in the first row of an update, whose north faces belong to another writer.
  double* north_buffer;
  bool is_last_row;
};

template <class Scheme>
BoundaryInflows advance_run(const Step& step, const Run& run) {
  const auto sum_volumes = [&](const double* discharges) {
    uint64_t volume = 0;
    for (int64_t cell = 0; cell < run.count; ++cell) {
      volume += Scheme::convert_to_volume(step.south_face, discharges[cell]);
    }
    return volume;
  };
  double* east = step.next.east_discharge + run.index;
  double* south = step.next.south_discharge + run.index;
  const int64_t stride = step.grid.get_stride();
  const double* north = south - stride;
  BoundaryInflows inflows{};
  if (run.north_buffer != nullptr) {
    compute_discharges<Scheme>(step, Face::kSouth, run.index - stride, run.count, run.north_buffer);
    north = run.north_buffer;
    inflows[0] += sum_volumes(north);
  }
  double west = 0;
  compute_discharges<Scheme>(step, Face::kEast, run.index - 1, 1, &west);
  compute_discharges<Scheme>(step, Face::kEast, run.index, run.count, east);
  compute_discharges<Scheme>(step, Face::kSouth, run.index, run.count, south);
  compute_depths<Scheme>(step, run.index, 1, &west, north);
  compute_depths<Scheme>(step, run.index + 1, run.count - 1, east, north + 1);
  inflows[0] += Scheme::convert_to_volume(step.east_face, west);
  inflows[1] -= Scheme::convert_to_volume(step.east_face, east[run.count - 1]);
  if (run.is_last_row) inflows[1] -= sum_volumes(south);
  return inflows;
}

FLOOD_CPU_DISPATCH BoundaryInflows dispatch_run(const Step& step, const Run& run, bool is_random) {
  return is_random ? advance_run<RandomScheme>(step, run)
                   : advance_run<LocalInertialScheme>(step, run);
}

// Prescribes the surge level, and computes the cell's face toward the interior if it owns one.
void advance_boundary_cell(const Step& step, const Rectangle& interior, int64_t row, int64_t column,
                           bool is_random) {
  const int64_t index = step.grid.get_index(row, column);
  const double depth = std::max(0.0, step.surge_level_m - step.grid.bed[index]);
  step.next.depth[index] = depth;
  step.grid.max_depth[index] = std::max(step.grid.max_depth[index], depth);
  const auto compute =
      is_random ? compute_discharges<RandomScheme> : compute_discharges<LocalInertialScheme>;
  if (column == 0 && interior.rows.contains(row)) {
    compute(step, Face::kEast, index, 1, step.next.east_discharge + index);
  }
  if (row == 0 && interior.columns.contains(column)) {
    compute(step, Face::kSouth, index, 1, step.next.south_discharge + index);
  }
}

}  // namespace

Kernel::Kernel(const Model& model, const GridView& grid, const Rectangle& part)
    : setup_{model, model.terrain->get_extent().expand(-1), grid, part} {
  active_runs_ = find_active_runs(grid, part.intersect(setup_.interior));
  for (int64_t row = part.rows.begin; row < part.rows.end; ++row) {
    visit_boundary_columns(setup_.interior, row, part.columns, [&](int64_t column) {
      if (grid.bed[grid.get_index(row, column)] >= kWallElevationM) return;
      boundary_cells_.emplace_back(row, column);
    });
  }
  setup_.model.terrain = nullptr;
}

BoundaryInflows Kernel::advance_rows(int64_t step, Range rows) const {
  const int thread_count = setup_.model.thread_count;
  const int64_t column_count = setup_.part.columns.size();
  const auto buffers = std::make_unique_for_overwrite<double[]>(thread_count * column_count);
  std::vector<BoundaryInflows> band_inflows(thread_count);
  visit_bands(active_runs_, rows, thread_count, [&](int index, Range band) {
    band_inflows[index] = advance_band(step, band, buffers.get() + index * column_count);
  });
  BoundaryInflows total{};
  for (const BoundaryInflows& inflows : band_inflows) {
    total = {total[0] + inflows[0], total[1] + inflows[1]};
  }
  return total;
}

BoundaryInflows Kernel::advance_band(int64_t step_index, Range rows,
                                     double* north_discharges) const {
  const auto& [model, interior, grid, part] = setup_;
  const Step step = prepare_step(model, grid, step_index);
  const Range interior_rows = rows.intersect(interior.rows);
  auto active = std::partition_point(active_runs_.begin(), active_runs_.end(),
                                     [&](const ActiveRun& run) { return run.row < rows.begin; });
  auto cell = std::ranges::lower_bound(boundary_cells_, std::pair(rows.begin, int64_t{0}));
  BoundaryInflows total{};
  for (int64_t row = rows.begin; row < rows.end; ++row) {
    for (; active != active_runs_.end() && active->row == row; ++active) {
      const Run run{grid.get_index(row, active->columns.begin), active->columns.size(),
                    row == interior_rows.begin ? north_discharges : nullptr,
                    row + 1 == interior_rows.end};
      BoundaryInflows inflows{};
      for (int repetition = 0; repetition < model.work_factor; ++repetition) {
        inflows = dispatch_run(step, run, model.is_random);
      }
      total = {total[0] + inflows[0], total[1] + inflows[1]};
    }
    for (; cell != boundary_cells_.end() && cell->first == row; ++cell)
      advance_boundary_cell(step, interior, row, cell->second, model.is_random);
  }
  return total;
}

}  // namespace tidemark::flood
