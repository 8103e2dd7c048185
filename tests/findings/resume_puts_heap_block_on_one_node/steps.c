/* Usage: steps heap|region. Each rank fills its strip of a grid of 384 MiB.
 * With "heap", rank 0 allocates the grid and publishes its address. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const size_t grid_size = (size_t)384 << 20, word_count = grid_size / sizeof(uint64_t);
  tdm_init_worker(TDM_RESUMABLE);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const int uses_heap = strcmp(argv[1], "heap") == 0;
  uint64_t **grid_address, *grid;
  tdm_map_region("grid_address", sizeof *grid_address, (void**)&grid_address);
  if (uses_heap)
    tdm_map_heap((size_t)512 << 20);
  else
    tdm_map_region("grid", grid_size, (void**)&grid);
  if (tdm_get_barrier_count() == 0) {
    if (uses_heap && rank == 0) tdm_allocate_memory(grid_size, (void**)grid_address);
    tdm_wait_barrier();
  }
  if (uses_heap) grid = *grid_address;
  for (uint64_t step = tdm_get_barrier_count();; ++step) {
    const size_t strip_size = word_count / worker_count, begin = strip_size * rank;
    const size_t part_count = step < 12 ? step : 12, part_size = strip_size / 12;
    /* The used part of the strip grows for 12 steps. Each step writes its two newest parts. */
    for (size_t offset = (part_count < 2 ? 0 : part_count - 2) * part_size;
         offset < part_count * part_size; ++offset)
      grid[begin + offset] = step + offset;
    if (step > 2 && grid[begin + 1] != 3) return 9;
    usleep(50000);
    tdm_wait_barrier();
    if (rank == 0) printf("STEP %lu\n", step), fflush(stdout);
  }
}
