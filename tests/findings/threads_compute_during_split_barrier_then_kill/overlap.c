#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "openmp_functions.h"

enum { ROW_COUNT = 200, COLUMN_COUNT = 100, STEP_COUNT = 100, KILL_STEP = 60 };

int main(int argument_count, char** arguments) {
  const int is_overlapping = strcmp(arguments[1], "control") != 0;
  tdm_init_worker(0);
  const long rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const long cell_count = worker_count * ROW_COUNT * COLUMN_COUNT;
  long* grid;
  tdm_map_region("grid", cell_count * sizeof(long), (void**)&grid);
  for (int step = 0; step < STEP_COUNT; ++step) {
    tdm_arrive_at_barrier();
    if (!is_overlapping) tdm_complete_barrier();
#pragma omp parallel num_threads(3)
    {
      const int thread_index = omp_get_thread_num();
      if (thread_index == 0 && is_overlapping) tdm_complete_barrier();
      for (long row = thread_index - 1; thread_index != 0 && row < ROW_COUNT; row += 2) {
        for (long column = 0; column < COLUMN_COUNT; ++column)
          grid[(row * worker_count + rank) * COLUMN_COUNT + column] += step + column;
      }
    }
    if (rank == 1 && step == KILL_STEP) printf("process %d\n", getpid());
    if (step >= KILL_STEP) usleep(50000);
  }
  tdm_wait_barrier();
  long sum = 0;
  for (long index = 0; index < cell_count; ++index) sum += grid[index];
  if (rank == 0) puts(sum == 594000000 ? "correct result" : "wrong result");
  tdm_finalize_worker();
}
