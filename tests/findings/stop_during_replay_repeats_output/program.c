// Each rank prints one line per step. Rank 2 computes for about 0.15 s per step, and the others are
// late in step 30.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (long step = 1; step <= 35; ++step) {
    for (volatile long count = 0; rank == 2 && count < 80000000; ++count) {
    }
    printf("rank %d step %ld\n", rank, step);
    fflush(stdout);
    while (rank != 2 && step == 30 && access("continue", F_OK) != 0) usleep(20000);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
