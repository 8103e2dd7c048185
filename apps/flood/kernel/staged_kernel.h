// The `staged` scheme: the flood model in the structure that production solvers have.
#pragma once

#include "flood/kernel/kernel_support.h"

namespace tidemark::flood {

// With E as one explicit step, the two Runge-Kutta stages are those of Heun's method.
enum class Stage {
  kPredictor,  // levels[1] = E(levels[0])
  kCorrector,  // levels[0] = (levels[0] + E(levels[1])) / 2, in place, so it is not idempotent.
};

// The simulated time of one step.
struct StepTime {
  double duration_s = 0;
  double end_s = 0;

  StepTime create_next(double next_duration_s) const {
    return {next_duration_s, end_s + next_duration_s};
  }
};

// Advances one part of a grid, whose state is levels[0]. Kernels of disjoint parts may run the same
// stage concurrently, and the result is independent of the decomposition. The private flux and
// scratch arrays carry nothing from one stage to the next, so a new kernel can start at any stage.
class StagedKernel {
 public:
  // `grid` covers `part` and its adjacent cells, and their bed is initialized.
  StagedKernel(const Model& model, const GridView& grid, const Rectangle& part);

  // Returns the part's Courant limit. The step's duration is the minimum over all parts.
  double compute_time_step_limit() const;

  // Runs the three passes of `stage` that fill the private arrays. Of adjacent cells it reads the
  // same values as Kernel::advance_rows.
  void compute_fluxes(Stage stage, const StepTime& time);
  // Runs the last pass of `stage`, which writes the grid, once for each row of the part.
  void update_rows(Stage stage, Range rows) const;

  void run_stage(Stage stage, const StepTime& time) {
    compute_fluxes(stage, time);
    update_rows(stage, part_.rows);
  }

 private:
  // Calls visit(grid index, private index, cell count) for each active run within `cells`.
  template <class Visitor>
  void visit_runs(const Rectangle& cells, const Visitor& visit) const;
  // The same, on all threads.
  template <class Visitor>
  void visit_runs_in_parallel(const Rectangle& cells, const Visitor& visit) const;
  void run_flux_passes(const TimeLevel& input, const StepCoefficients& coefficients);
  void prescribe_boundary(double surge_level_m);

  Model model_;
  Rectangle extent_;
  GridView grid_;
  Rectangle part_;
  // Its level 0 is E(input). It includes the cells that own the part's north and west faces.
  GridView scratch_;
  std::vector<Mapping> scratch_memory_;
  std::vector<ActiveRun> active_runs_;
};

}  // namespace tidemark::flood
