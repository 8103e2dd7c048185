/* Usage: program STRIP_MIB
 * Each rank rewrites its own strip in each step, and the first four then read six strips. After
 * tdm_finalize_worker all ranks but rank 0 exit. Rank 0 reads the whole grid and waits for the file
 * "measured", as a solver does that converts and writes its result. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const size_t strip_word_count = ((size_t)atol(argv[1]) << 20) / sizeof(uint64_t);
  const size_t word_count = strip_word_count * worker_count;
  uint64_t* grid;
  tdm_map_region("grid", word_count * sizeof(uint64_t), (void**)&grid);
  for (int step = 0; step < 4; ++step) {
    for (size_t index = 0; index < strip_word_count; ++index)
      ++grid[rank * strip_word_count + index];
    tdm_wait_barrier();
  }
  for (size_t index = 0; rank < 4 && index < 6 * strip_word_count; ++index) {
    if (grid[index] != 4) return 9;
  }
  tdm_finalize_worker();
  if (rank != 0) return 0;
  sleep(3);
  for (size_t index = 0; index < word_count; ++index) {
    if (grid[index] != 4) return 9;
  }
  puts("READ");
  while (access("measured", F_OK) != 0) usleep(100000);
  return 0;
}
