/* A TDM_RESTARTABLE counter. argv[1] selects how it finds its step:
 *   barrier_count  from tdm_get_barrier_count(), without a position
 *   position       from a position, with one write after the release of the last phase
 * If argv[2] is "system", rank 1 runs one subprocess in step 10. With "echo", that prints. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank();
  long* counts;
  tdm_map_region("counts", 4096, (void**)&counts);
  tdm_position* position = NULL;
  if (strcmp(argv[1], "position") == 0) tdm_map_position("position", &position);
  for (uint64_t step; (step = position ? position->step : tdm_get_barrier_count()) < 20;) {
    int should_run = 1;
    if (position) tdm_begin_phase(position, 0, &should_run);
    if (should_run) {
      tdm_acquire_lock(0);
      counts[0] += 1;
      tdm_release_lock(0);
      counts[1 + rank] += 1;
    }
    if (rank == 1 && step == 10) {
      if (strcmp(argv[2], "system") == 0 && system("true") != 0) return 3;
      if (strcmp(argv[2], "echo") == 0 && system("echo") != 0) return 3;
      puts("waiting"), fflush(stdout);
      while (access("continue", F_OK) != 0) usleep(20000);
    }
    if (position) tdm_advance_step(position);
    tdm_wait_barrier();
  }
  if (rank == 0)
    printf("counts %ld %ld %ld %ld\n", counts[0], counts[1], counts[2], counts[3]), fflush(stdout);
  return tdm_finalize_worker();
}
