/* Each thread measures its share of a loop. After the last step, rank 1 prints the time of thread
   1, or with an argument that of thread 0, and waits for the file "continue". */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tiles.h>
#include <unistd.h>

int omp_get_thread_num(void);
double omp_get_wtime(void);

static double seconds[2];
static double cells[20000];

static void update_cells(int step) {
#pragma omp parallel num_threads(2)
  {
    const double start_time = omp_get_wtime();
#pragma omp for schedule(static) nowait
    for (int index = 0; index < 20000; ++index) cells[index] += sin(index + step);
    seconds[omp_get_thread_num()] += omp_get_wtime() - start_time;
  }
}

static void map_tiled_array(void) {
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension dimension = {.extent = 3, .begin = rank, .end = rank + 1};
  const tdm_tiling* tiling;
  void* depth;
  tdm_declare_tiling("grid", 1, &dimension, 0, &tiling);
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), &depth);
}

int main(int argc, char** argv) {
  (void)argv;
  tdm_init_worker(0);
  if (getenv("MAPS_TILED_ARRAY") != NULL) map_tiled_array();
  for (int step = 0; step < 10; ++step) {
    tdm_wait_barrier();
    update_cells(step);
  }
  if (tdm_get_rank() == 1) {
    printf("thread time %.9f s\nwaiting\n", seconds[argc > 1 ? 0 : 1]);
    fflush(stdout);
  }
  while (access("continue", F_OK) != 0) usleep(20000);
  return tdm_finalize_worker();
}
