/* Usage: program IS_BALANCED. In each step, the odd ranks update a counter under a lock for 12 s.
 * The even ranks update it once, unless IS_BALANCED is 1. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int update_count = rank % 2 == 1 || atoi(arguments[1]) ? 120 : 1;
  long* counter = NULL;
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  for (int step = 0; step < 100; ++step) {
    tdm_wait_barrier();
    if (rank == 0) printf("step %d\n", step);
    fflush(stdout);
    for (int update = 0; update < update_count; ++update) {
      usleep(100000);
      tdm_acquire_lock(0);
      ++*counter;
      tdm_release_lock(0);
    }
  }
  tdm_finalize_worker();
  return 0;
}
