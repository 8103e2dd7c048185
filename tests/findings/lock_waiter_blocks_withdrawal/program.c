/* Rank 0 holds lock 1, for which rank 1 waits. Ranks 0 and 2 increment a counter under lock 0. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  long* counter;
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  if (tdm_get_rank() == 0) tdm_acquire_lock(1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) fputs("READY\n", stderr);
  if (tdm_get_rank() == 1) {
    if (strcmp(arguments[argument_count - 1], "control") != 0) tdm_acquire_lock(1);
    return tdm_finalize_worker();
  }
  for (;;) {
    tdm_acquire_lock(0);
    ++*counter;
    tdm_release_lock(0);
    usleep(20000);
  }
}
