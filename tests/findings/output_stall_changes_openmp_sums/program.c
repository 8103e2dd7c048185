/* In each step, thread 0 logs a line while the team begins a sum. Rank 0 prints a hash of all sums.
 */
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 200, kCellCount = 20000, kPauseStep = 20 };

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  uint64_t hash = 0;
  for (int step = 0; step < kStepCount; ++step) {
    /* Lets the test inject its fault between a barrier and the next output. */
    if (rank == 0 && step == kPauseStep) {
      puts("waiting");
      fflush(stdout);
      while (access("continue", F_OK) != 0) usleep(20000);
    }
    double sum = 0;
#pragma omp parallel
    {
#pragma omp master
      if (rank == 0) {
        printf("step %d\n", step);
        fflush(stdout);
      }
#pragma omp for schedule(dynamic, 100) reduction(+ : sum)
      for (int cell = 0; cell < kCellCount; ++cell) sum += sin(cell + 0.1 * step + rank);
    }
    tdm_contribute_value(0, TDM_SUM, sum);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &sum);
    uint64_t bits;
    memcpy(&bits, &sum, sizeof bits);
    hash = hash * 1099511628211u + bits;
  }
  if (rank == 0) printf("hash %016llx\n", (unsigned long long)hash);
  return tdm_finalize_worker();
}
