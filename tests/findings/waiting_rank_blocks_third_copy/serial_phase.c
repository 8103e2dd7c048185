/* Usage: serial_phase STOP_FILE ALL_RANKS_COMMIT
 * Rank 0 increments a counter under a lock until STOP_FILE exists. The other ranks wait at a
 * barrier meanwhile, or do the same as rank 0 if ALL_RANKS_COMMIT is 1. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  uint64_t* counters;
  tdm_map_region("counters", 4096 * tdm_get_worker_count(), (void**)&counters);
  uint64_t expected_count = counters[512 * rank] = 1;
  tdm_wait_barrier();
  while ((rank == 0 || atoi(argv[2])) && access(argv[1], F_OK) != 0) {
    tdm_acquire_lock(rank);
    ++counters[512 * rank];
    tdm_release_lock(rank);
    ++expected_count;
    if (rank == 0) printf("STEP %lu\n", expected_count), fflush(stdout);
    usleep(100000);
  }
  tdm_wait_barrier();
  if (counters[512 * rank] != expected_count) return 9;
  if (rank == 0) printf("DONE\n"), fflush(stdout);
  tdm_finalize_worker();
}
