// Usage: solver position|barrier_count. A TDM_RESTARTABLE program that finds its step in a position
// or in the barrier count. Its open pipe prevents checkpoints.
#include <unistd.h>

#include "feature.h"

enum { kStepCount = 6 };

int main(int argument_count, char** arguments) {
  int pipe_ends[2];
  REQUIRE(argument_count == 2 && pipe(pipe_ends) == 0);
  tdm_init_worker(TDM_RESTARTABLE);
  long* count;
  tdm_map_region("count", sizeof *count, (void**)&count);
  tdm_position* position = NULL;
  if (strcmp(arguments[1], "position") == 0) tdm_map_position("position", &position);
  for (uint64_t step; (step = position ? position->step : tdm_get_barrier_count()) < kStepCount;) {
    int should_run = 1;
    if (position) tdm_begin_phase(position, 0, &should_run);
    if (should_run) {
      tdm_acquire_lock(0);
      ++*count;
      tdm_release_lock(0);
    }
    reach_step_point("step", (int)step + 1);
    if (position) tdm_advance_step(position);
    tdm_wait_barrier();
  }
  printf("rank %d count %ld\n", tdm_get_rank(), *count);
  reach_crash_point("finish");
  return tdm_finalize_worker();
}
