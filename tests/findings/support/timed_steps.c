/* Usage: timed_steps STEP_COUNT. In each step of 0.2 s, each rank increments a counter. Rank 0
 * prints the steps. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  long* counter;
  tdm_map_region("counter", sizeof(long), (void**)&counter);
  for (long step = 1; step <= atol(arguments[1]); ++step) {
    usleep(200000);
    tdm_acquire_lock(0);
    ++*counter;
    tdm_release_lock(0);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("STEP %ld\n", step), fflush(stdout);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("result %ld\n", *counter);
  tdm_finalize_worker();
}
