// The restartable flood solver on Tidemark.
#pragma once

#include <functional>

#include "flood/kernel/partition.h"
#include "flood/kernel/serial_solver.h"
#include "flood/solver/shared_grid.h"

namespace tidemark::flood {

struct SolverOptions {
  Layout layout = Layout::kRows;
  ArrayStorage storage = ArrayStorage::kRegions;
  // Without it, the ResultHandler gets an empty view, and rank 0 gathers no tiled arrays.
  bool reports_grid = true;
  // By default each rank initializes its own part. Requires ArrayStorage::kRegions.
  bool initializes_on_rank_zero = false;
  // Omits TDM_RESTARTABLE, so a rank never starts again in main: the loops always begin at step 0,
  // and only automatic restart continues them.
  bool is_plain = false;
  // For a terrain that each rank reads from a file: a rank throws std::runtime_error if any cell or
  // the model differs from that of another rank.
  bool compares_rank_inputs = false;
};

// Consumes the final state and returns an exit status. `grid` is shared memory, so its pointers
// must not be passed to system calls.
using ResultHandler = std::function<int(const RunResult& result, const GridView& grid)>;

// Runs one worker from tdm_init_worker to tdm_finalize_worker, and returns its exit status. All
// ranks pass equal arguments. A rank that restarts at any point continues from its last commit,
// and every counter update takes effect exactly once. The callbacks run on rank 0 only; a restart
// repeats a call that was not followed by a commit. A job resumes from a snapshot of any
// barrier with any worker count and layout, unless it has tiled arrays; with another model, rank 0
// throws std::runtime_error.
int solve_on_shared_memory(const Model& model, const Schedule& schedule,
                           const SolverOptions& options, const StepObserver& observe_step,
                           const ResultHandler& handle_result);

}  // namespace tidemark::flood
