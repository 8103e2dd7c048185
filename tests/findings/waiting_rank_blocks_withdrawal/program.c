// Usage: program IS_RANK_1_WAITING. The ranks increment a counter under a lock. A waiting rank 1
// instead waits for them at the final barrier.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  long* counter;
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) fputs("READY\n", stderr);
  if (tdm_get_rank() == 1 && atoi(arguments[1])) return tdm_finalize_worker();
  for (;;) {
    tdm_acquire_lock(0);
    ++*counter;
    tdm_release_lock(0);
    usleep(20000);
  }
}
