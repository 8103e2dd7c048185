/* Ranks 2 and 3 wait for a condition and at a barrier, while the others increment a counter until
 * the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  struct {
    long total;
    long is_stopped;
    long counts[6];
  } * shared;
  tdm_map_region("shared", sizeof *shared, (void**)&shared);
  tdm_wait_barrier();
  if (rank == 0) fputs("READY\n", stderr);
  long count = 0;
  for (long is_stopped = rank == 3; !is_stopped; usleep(20000)) {
    tdm_acquire_lock(0);
    while (rank == 2 && !shared->is_stopped) tdm_wait_condition(0, 0, -1);
    ++shared->total, ++count;
    if (rank == 0 && access("stop", F_OK) == 0) {
      shared->is_stopped = 1;
      tdm_signal_condition(0);
    }
    is_stopped = shared->is_stopped;
    tdm_release_lock(0);
  }
  shared->counts[rank] = count;
  tdm_wait_barrier();
  long difference = shared->total;
  for (int index = 0; index < 6; ++index) difference -= shared->counts[index];
  printf("rank %d: difference %ld after %d restarts\n", rank, difference, tdm_get_restart_count());
  return tdm_finalize_worker();
}
