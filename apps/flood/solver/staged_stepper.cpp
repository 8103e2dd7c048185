#include "flood/solver/staged_stepper.h"

#include "flood/kernel/staged_output.h"
#include "flood/solver/shared_arrays.h"

namespace tidemark::flood {
namespace {

constexpr uint32_t kTimeStepSlot = 0;

uint64_t* map_output_hash() { return map_array<uint64_t>("output_hash", 1); }

}  // namespace

StagedStepper::StagedStepper(const Model& model, const SharedGrid& grid, const Rectangle& part)
    : model_(model),
      grid_(grid),
      kernel_(model, grid.get_view(), part),
      step_times_(map_array<StepTime>("step_times", 2)),
      output_hash_(map_output_hash()) {}

void StagedStepper::run_phase(int64_t step, int phase) {
  const bool is_rank_zero = tdm_get_rank() == 0;
  if (phase == 0) {
    const DepthReader reader = std::bind_front(&SharedGrid::read_depths, &grid_);
    if (is_rank_zero) *output_hash_ += hash_step_output(model_, reader, step);
    tdm_contribute_value(kTimeStepSlot, TDM_MINIMUM, kernel_.compute_time_step_limit());
  } else if (phase == 1) {
    double duration_s = 0;
    tdm_get_reduction(kTimeStepSlot, TDM_MINIMUM, &duration_s);
    const StepTime time = step_times_[(step + 1) % 2].create_next(duration_s);
    if (is_rank_zero) step_times_[step % 2] = time;
    kernel_.run_stage(Stage::kPredictor, time);
  } else {
    kernel_.run_stage(Stage::kCorrector, step_times_[step % 2]);
  }
}

uint64_t StagedStepper::get_output_hash() { return *map_output_hash(); }

}  // namespace tidemark::flood
