/* The second OpenMP thread calls each barrier. With the argument "shared", it stores its clock
 * readings in shared memory. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "openmp_functions.h"

double omp_get_wtime(void);

enum { kStepCount = 10, kFailureStep = 5, kCellCount = 65536 };

static void wait_for_failure(void) {
  puts("ready");
  fflush(stdout);
  while (access(getenv("CONTINUE_PATH"), F_OK) != 0) usleep(20000);
}

int main(int argc, char** argv) {
  const int shares_time = argc > 1 && strcmp(argv[1], "shared") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  double(*cells)[kCellCount];
  tdm_map_region("cells", tdm_get_worker_count() * sizeof *cells, (void**)&cells);
#pragma omp parallel num_threads(2)
  for (int step = 0; step < kStepCount; ++step) {
#pragma omp for schedule(static)
    for (int index = 1; index < kCellCount; ++index) cells[rank][index] += step;
    if (omp_get_thread_num() == 1) {
      const double seconds = omp_get_wtime();
      if (shares_time) cells[rank][0] = seconds;
      tdm_wait_barrier();
    }
#pragma omp barrier
    if (omp_get_thread_num() == 0 && rank == 0 && step == kFailureStep) wait_for_failure();
  }
  tdm_wait_barrier();
  if (rank == 0) printf("result: %g\n", cells[1][kCellCount / 2]);
  return tdm_finalize_worker();
}
