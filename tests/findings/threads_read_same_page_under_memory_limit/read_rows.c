#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { ROW_COUNT = 16384, COLUMN_COUNT = 512, ROWS_PER_COMMIT = 512 };

int main(int argument_count, char** arguments) {
  const int thread_count = atoi(arguments[1]);
  tdm_init_worker(0);
  const long rank = tdm_get_rank(), rows_per_rank = ROW_COUNT / tdm_get_worker_count();
  long* grid;
  tdm_map_region("grid", sizeof(long) * ROW_COUNT * COLUMN_COUNT, (void**)&grid);
  for (long row = rank * rows_per_rank; row < (rank + 1) * rows_per_rank; row += ROWS_PER_COMMIT) {
    tdm_acquire_lock(rank);
    for (long index = row * COLUMN_COUNT; index < (row + ROWS_PER_COMMIT) * COLUMN_COUNT; ++index)
      grid[index] = index;
    tdm_release_lock(rank);
  }
  tdm_wait_barrier();
  /* No rank writes shared memory from here on. */
  if (rank == 0) {
    puts("initialized");
    long sum = 0;
#pragma omp parallel num_threads(thread_count) reduction(+ : sum)
    for (unsigned long sample = 0; sample < ROW_COUNT; ++sample) {
      const long row = sample * 2654435761u % ROW_COUNT;
#pragma omp for schedule(static)
      for (long column = 0; column < COLUMN_COUNT; ++column)
        sum += grid[row * COLUMN_COUNT + column];
    }
    const long cell_count = (long)ROW_COUNT * COLUMN_COUNT;
    puts(sum == cell_count * (cell_count - 1) / 2 ? "correct sum" : "wrong sum");
  }
  tdm_finalize_worker();
}
