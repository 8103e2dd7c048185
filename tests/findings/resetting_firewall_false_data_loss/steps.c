/* Usage: steps STEP_COUNT STEP_MICROSECONDS GRID_BYTES
 * In each step, every rank rewrites its strip of a grid and increments counters under several
 * locks. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { LOCK_COUNT = 5 };

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const uint64_t step_count = atol(argv[1]);
  const size_t word_count = atol(argv[3]) / sizeof(uint64_t);
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  uint64_t *grid, *counter;
  tdm_map_region("grid", word_count * sizeof(uint64_t), (void**)&grid);
  tdm_map_region("counter", 4096 * LOCK_COUNT, (void**)&counter);
  for (uint64_t step = 1; step <= step_count; ++step) {
    const size_t end = word_count * (rank + 1) / worker_count;
    for (size_t index = word_count * rank / worker_count; index < end; ++index)
      grid[index] = step + index;
    for (size_t round = 0; round < 2; ++round) {
      const size_t lock = (rank + step + round) % LOCK_COUNT;
      tdm_acquire_lock(lock);
      ++counter[512 * lock];
      tdm_release_lock(lock);
    }
    usleep(atol(argv[2]));
    tdm_wait_barrier();
    if (rank == 0) printf("STEP %lu\n", step), fflush(stdout);
  }
  if (rank == 0) printf("DONE\n"), fflush(stdout);
  tdm_finalize_worker();
}
