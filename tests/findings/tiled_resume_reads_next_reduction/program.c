/* A restartable solver that overlaps its barrier with its update. Phase 0 contributes the next time
 * step and arrives. Phase 1 advances the rank's cells by the current time step, which is the
 * previous barrier's result. Usage: program tiled|ordinary */
#include <stdio.h>
#include <string.h>
#include <tidemark/tiles.h>
#include <unistd.h>

enum { kCellCount = 600, kStepCount = 40 };

int main(int argument_count, char** arguments) {
  tdm_init_worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const tdm_tile_dimension tile = {.extent = kCellCount,
                                   .begin = kCellCount * rank / worker_count,
                                   .end = kCellCount * (rank + 1) / worker_count};
  double* depth;
  if (argument_count > 1 && strcmp(arguments[1], "tiled") == 0) {
    const tdm_tiling* tiling;
    tdm_declare_tiling("grid", 1, &tile, 0, &tiling);
    tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), (void**)&depth);
  } else {
    tdm_map_region("depth", kCellCount * sizeof(double), (void**)&depth);
  }
  tdm_position* position;
  tdm_map_position("position", &position);

  for (uint64_t step = position->step; step < kStepCount; ++step) {
    int should_run;
    tdm_begin_phase(position, 0, &should_run);
    if (should_run) {
      tdm_contribute_value(0, TDM_MINIMUM, (double)(step + 1));
      tdm_begin_split_barrier();
      tdm_end_phase(position);
    }
    tdm_begin_phase(position, 1, &should_run);
    if (should_run) {
      double time_step = 0;
      if (step != 0) tdm_get_reduction(0, TDM_MINIMUM, &time_step);
      if (rank == 0) printf("step %d has the time step %g\n", (int)step, time_step);
      for (size_t cell = tile.begin; cell < tile.end; ++cell) depth[cell] += time_step;
      tdm_end_phase(position);
    }
    tdm_end_split_barrier();
    tdm_advance_step(position);
    /* The first job stays slow until the script has stopped it. */
    if (step >= 3 && access("resumed", F_OK) != 0) sleep(1);
  }
  if (rank == 0) printf("RESULT %g\n", depth[0]);
  tdm_finalize_worker();
}
