#include "flood/kernel/staged_kernel.h"

#include "flood/kernel/row_bands.h"

namespace tidemark::flood {
namespace {

TimeLevel offset_level(const TimeLevel& level, int64_t index) {
  return {level.depth + index, level.east_discharge + index, level.south_discharge + index};
}

FLOOD_CPU_DISPATCH double find_maximum(const double* values, int64_t count, double maximum) {
#pragma omp simd reduction(max : maximum)
  for (int64_t cell = 0; cell < count; ++cell) {
    maximum = values[cell] > maximum ? values[cell] : maximum;
  }
  return maximum;
}

FLOOD_CPU_DISPATCH void compute_run_fluxes(bool is_random, const FaceRun& faces, double* output) {
  if (is_random) return compute_face_discharges<RandomScheme>(faces, output);
  compute_face_discharges<LocalInertialScheme>(faces, output);
}

// Writes `output.depth` from the fluxes in `output`, whose rows are `stride` cells apart.
FLOOD_CPU_DISPATCH void compute_run_depths(bool is_random, StepCoefficients coefficients,
                                           const double* depth, TimeLevel output, int64_t stride,
                                           int64_t count) {
  const auto compute = [&]<class Scheme>(Scheme) {
    const double* east = output.east_discharge;
    const double* south = output.south_discharge;
#pragma omp simd
    for (int64_t cell = 0; cell < count; ++cell) {
      const double partial =
          Scheme::add_net_inflow(coefficients.east_face, depth[cell], east[cell - 1], east[cell]);
      output.depth[cell] = Scheme::add_net_inflow(coefficients.south_face, partial,
                                                  south[cell - stride], south[cell]);
    }
  };
  return is_random ? compute(RandomScheme()) : compute(LocalInertialScheme());
}

FLOOD_CPU_DISPATCH void correct_run(bool is_random, TimeLevel input, TimeLevel state,
                                    double* max_depth, int64_t count) {
  const auto correct = [&]<class Scheme>(Scheme) {
#pragma omp simd
    for (int64_t cell = 0; cell < count; ++cell) {
      const double depth = Scheme::compute_mean(state.depth[cell], input.depth[cell]);
      const double previous_max = max_depth[cell];
      state.depth[cell] = depth;
      state.east_discharge[cell] =
          Scheme::compute_mean(state.east_discharge[cell], input.east_discharge[cell]);
      state.south_discharge[cell] =
          Scheme::compute_mean(state.south_discharge[cell], input.south_discharge[cell]);
      max_depth[cell] = depth > previous_max ? depth : previous_max;
    }
  };
  return is_random ? correct(RandomScheme()) : correct(LocalInertialScheme());
}

}  // namespace

StagedKernel::StagedKernel(const Model& model, const GridView& grid, const Rectangle& part)
    : model_(model),
      extent_(model.terrain->get_extent()),
      grid_(grid),
      part_(part),
      scratch_{{{part.rows.begin - 1, part.rows.end}, {part.columns.begin - 1, part.columns.end}}},
      active_runs_(find_active_runs(grid, scratch_.extent.intersect(extent_))) {
  const auto allocate_array = [&] {
    const size_t size_bytes = scratch_.extent.count_cells() * sizeof(double);
    void* memory = scratch_memory_.emplace_back(allocate_private_memory(size_bytes)).data();
    return static_cast<double*>(memory);
  };
  scratch_.levels[0] = {allocate_array(), allocate_array(), allocate_array()};
}

template <class Visitor>
void StagedKernel::visit_runs(const Rectangle& cells, const Visitor& visit) const {
  auto run = std::ranges::lower_bound(active_runs_, cells.rows.begin, {}, &ActiveRun::row);
  for (; run != active_runs_.end() && run->row < cells.rows.end; ++run) {
    const Range columns = run->columns.intersect(cells.columns);
    if (columns.empty()) continue;
    visit(grid_.get_index(run->row, columns.begin), scratch_.get_index(run->row, columns.begin),
          columns.size());
  }
}

template <class Visitor>
void StagedKernel::visit_runs_in_parallel(const Rectangle& cells, const Visitor& visit) const {
  visit_bands(active_runs_, cells.rows, model_.thread_count, [&](int, Range band) {
    visit_runs({band, cells.columns}, visit);
  });
}

double StagedKernel::compute_time_step_limit() const {
  std::vector<double> band_depths_m(model_.thread_count);
  visit_bands(active_runs_, part_.rows, model_.thread_count, [&](int band_index, Range band) {
    double max_depth_m = LocalInertialScheme::kDryDepthM;
    visit_runs({band, part_.columns}, [&](int64_t index, int64_t, int64_t count) {
      max_depth_m = find_maximum(grid_.levels[0].depth + index, count, max_depth_m);
    });
    band_depths_m[band_index] = max_depth_m;
  });
  // Random words include NaN, so their maximum depends on the order.
  if (model_.is_random) return model_.time_step_s;
  return compute_stable_time_step(model_.cell_width_m, model_.cell_height_m,
                                  std::ranges::max(band_depths_m));
}

void StagedKernel::compute_fluxes(Stage stage, const StepTime& time) {
  if (part_.empty()) return;
  const bool is_corrector = stage == Stage::kCorrector;
  // The corrector's explicit step starts at the end of the predictor's.
  const StepCoefficients coefficients = compute_step_coefficients(
      model_, time.end_s + (is_corrector ? time.duration_s : 0), time.duration_s);
  for (int repetition = 0; repetition < model_.work_factor; ++repetition) {
    run_flux_passes(grid_.levels[is_corrector ? 1 : 0], coefficients);
  }
  prescribe_boundary(coefficients.surge_level_m);
}

void StagedKernel::run_flux_passes(const TimeLevel& input, const StepCoefficients& coefficients) {
  const TimeLevel& output = scratch_.levels[0];
  const auto run_face_pass = [&](const Rectangle& cells, const FaceCoefficients& face,
                                 int64_t neighbor_offset, const double* discharge, double* flux) {
    visit_runs_in_parallel(cells, [&](int64_t index, int64_t private_index, int64_t count) {
      compute_run_fluxes(
          model_.is_random,
          {face, grid_.bed + index, input.depth + index, discharge + index, neighbor_offset, count},
          flux + private_index);
    });
  };
  // The last column has no east face, and the last row has no south face.
  run_face_pass({part_.rows, {0, extent_.columns.end - 1}}, coefficients.east_face, 1,
                input.east_discharge, output.east_discharge);
  run_face_pass({{0, extent_.rows.end - 1}, part_.columns}, coefficients.south_face,
                grid_.get_stride(), input.south_discharge, output.south_discharge);
  visit_runs_in_parallel(part_, [&](int64_t index, int64_t private_index, int64_t count) {
    compute_run_depths(model_.is_random, coefficients, input.depth + index,
                       offset_level(output, private_index), scratch_.get_stride(), count);
  });
}

void StagedKernel::prescribe_boundary(double surge_level_m) {
  for (int64_t row = part_.rows.begin; row < part_.rows.end; ++row) {
    visit_boundary_columns(extent_.expand(-1), row, part_.columns, [&](int64_t column) {
      scratch_.levels[0].depth[scratch_.get_index(row, column)] =
          std::max(0.0, surge_level_m - grid_.bed[grid_.get_index(row, column)]);
    });
  }
}

void StagedKernel::update_rows(Stage stage, Range rows) const {
  visit_runs_in_parallel(
      {rows, part_.columns}, [&](int64_t index, int64_t private_index, int64_t count) {
        const TimeLevel input = offset_level(scratch_.levels[0], private_index);
        if (stage == Stage::kCorrector) {
          return correct_run(model_.is_random, input, offset_level(grid_.levels[0], index),
                             grid_.max_depth + index, count);
        }
        const TimeLevel output = offset_level(grid_.levels[1], index);
        std::copy_n(input.depth, count, output.depth);
        std::copy_n(input.east_discharge, count, output.east_discharge);
        std::copy_n(input.south_discharge, count, output.south_discharge);
      });
}

}  // namespace tidemark::flood
