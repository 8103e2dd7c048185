/* Usage: rewrite GRID_BYTES STEP_COUNT SHIFT
 * In each step, every rank fills one of the grid's equal strips with values that do not compress.
 * The strip advances by SHIFT per step. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static uint64_t hash_word(uint64_t step, uint64_t index) {
  uint64_t value = (step << 40 | index) * 0x9E3779B97F4A7C15u;
  value = (value ^ value >> 31) * 0xD6E8FEB86659FD93u;
  return value ^ value >> 29;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const size_t word_count = atol(argv[1]) / sizeof(uint64_t);
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  uint64_t* grid;
  tdm_map_region("grid", word_count * sizeof(uint64_t), (void**)&grid);
  for (uint64_t step = 1; step <= (uint64_t)atol(argv[2]); ++step) {
    const size_t strip = (rank + step * atol(argv[3])) % worker_count;
    const size_t end = word_count * (strip + 1) / worker_count;
    for (size_t index = word_count * strip / worker_count; index < end; ++index) {
      if (step > 1 && grid[index] != hash_word(step - 1, index)) return 9;
      grid[index] = hash_word(step, index);
    }
    tdm_wait_barrier();
    if (rank == 0) printf("STEP %lu\n", step), fflush(stdout);
    usleep(300000);
  }
  if (rank == 0) printf("DONE\n"), fflush(stdout);
  tdm_finalize_worker();
}
