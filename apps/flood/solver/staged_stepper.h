// The restartable steps of the `staged` scheme on Tidemark.
#pragma once

#include "flood/kernel/staged_kernel.h"
#include "flood/solver/shared_grid.h"

namespace tidemark::flood {

// A step has three phases, each of which ends at a barrier: the output and the minimum of the time
// step limits, the predictor, and the corrector. Those barriers are the only commits, so a
// restarted rank repeats exactly the phase that it lost.
class StagedStepper {
 public:
  static constexpr int kPhaseCount = 3;

  // `model` and `grid` outlive this object, and all ranks have initialized their parts of `grid`.
  StagedStepper(const Model& model, const SharedGrid& grid, const Rectangle& part);

  // The caller waits at the barrier afterwards.
  void run_phase(int64_t step, int phase);

  // Returns the hash of the output of all steps so far. Only rank 0 calls it.
  static uint64_t get_output_hash();

 private:
  const Model& model_;
  const SharedGrid& grid_;
  StagedKernel kernel_;
  // Rank 0 writes the time of step s to index s % 2, while others read that of the step before.
  StepTime* step_times_;
  uint64_t* output_hash_;
};

}  // namespace tidemark::flood
