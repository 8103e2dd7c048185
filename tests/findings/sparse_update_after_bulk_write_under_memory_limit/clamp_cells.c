#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { CELL_COUNT = 8 << 20, CELLS_PER_COMMIT = 1 << 18, NEGATIVE_CELL_PERIOD = 1 << 15 };

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* grid;
  tdm_map_region("grid", sizeof(long) * CELL_COUNT, (void**)&grid);
  for (long first = 0; rank == atoi(arguments[1]) && first < CELL_COUNT;
       first += CELLS_PER_COMMIT) {
    tdm_acquire_lock(0);
    for (long index = first; index < first + CELLS_PER_COMMIT; ++index)
      grid[index] = index % NEGATIVE_CELL_PERIOD == 7 ? -1 : index + 1;
    tdm_release_lock(0);
  }
  tdm_wait_barrier();
  if (rank == 0) {
    puts("initialized");
    long clamped_count = 0;
    for (long index = 0; index < CELL_COUNT; ++index) {
      if (grid[index] < 0) grid[index] = 0, ++clamped_count;
    }
    printf("clamped %ld\n", clamped_count);
  }
  tdm_finalize_worker();
}
