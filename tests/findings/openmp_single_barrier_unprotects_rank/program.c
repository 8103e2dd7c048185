/* The time loop is inside a parallel region. The second thread calls each barrier, as `omp single`
 * may choose. With an argument, that thread also measures the time of the barrier. With two, it
 * sleeps before it. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "openmp_functions.h"

double omp_get_wtime(void);

enum { kStepCount = 10, kFailureStep = 5, kCellCount = 1024 };

static void wait_for_failure(void) {
  puts("waiting");
  fflush(stdout);
  while (access("continue", F_OK) != 0) usleep(20000);
}

int main(int argc, char** argv) {
  (void)argv;
  const int sleeps = argc > 2;
  const int reads_clock = argc > 1;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long(*cells)[kCellCount];
  tdm_map_region("cells", tdm_get_worker_count() * sizeof *cells, (void**)&cells);
  double barrier_seconds = 0;
#pragma omp parallel num_threads(2)
  for (int step = 0; step < kStepCount; ++step) {
#pragma omp for schedule(static)
    for (int index = 0; index < kCellCount; ++index) cells[rank][index] += step;
    if (omp_get_thread_num() == 1) {
      if (sleeps) usleep(1);
      if (reads_clock) barrier_seconds -= omp_get_wtime();
      tdm_wait_barrier();
      if (reads_clock) barrier_seconds += omp_get_wtime();
    }
#pragma omp barrier
    if (omp_get_thread_num() == 0 && rank == 0 && step == kFailureStep) wait_for_failure();
  }
  tdm_wait_barrier();
  if (rank == 0) printf("%g s in barriers\ncell %ld\n", barrier_seconds, cells[1][0]);
  return tdm_finalize_worker();
}
