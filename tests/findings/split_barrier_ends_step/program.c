/* A split barrier ends each step, and the next step updates the interior between its halves, with
 * the time step of the last completed barrier. With an argument, the arrival has its own phase. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 8, kFailureStep = 4 };
enum { kUpdateInterior, kUpdateBoundary, kArrive };

static int begin_phase(tdm_position* position, int phase) {
  int should_run;
  tdm_begin_phase(position, phase, &should_run);
  return should_run;
}

int main(int argc, char** argv) {
  (void)argv;
  const int has_arrival_phase = argc > 1;
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank();
  double* times;
  tdm_position* position;
  tdm_map_region("times", tdm_get_worker_count() * sizeof *times, (void**)&times);
  tdm_map_position("position", &position);
  while (position->step < kStepCount) {
    double time_step;
    tdm_get_reduction(0, TDM_MINIMUM, &time_step);
    if (begin_phase(position, kUpdateInterior)) {
      if (position->step > 1) times[rank] += time_step;
      tdm_end_phase(position);
    }
    tdm_end_split_barrier();
    if (rank == 1 && position->step == kFailureStep) {
      puts("waiting");
      fflush(stdout);
      while (access("continue", F_OK) != 0) usleep(20000);
    }
    if (begin_phase(position, kUpdateBoundary)) {
      tdm_contribute_value(0, TDM_MINIMUM, (double)position->step + 1);
      tdm_end_phase(position);
    }
    if (has_arrival_phase && begin_phase(position, kArrive)) tdm_begin_split_barrier();
    tdm_advance_step(position);
    if (!has_arrival_phase) tdm_begin_split_barrier();
  }
  tdm_end_split_barrier();
  if (rank == 0) printf("times %g %g %g\n", times[0], times[1], times[2]);
  return tdm_finalize_worker();
}
