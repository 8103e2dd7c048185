/* A race-free OpenMP loop: each thread gathers a few rows of `depth`, which nobody writes in this
 * step, and writes only its own rows of `flux` and `next_depth`. `flux` is a work array that is
 * cleared after its use, which begins in step kFirstFluxStep. The control gathers before the
 * parallel region. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tiles.h>

#include "flag_files.h"

enum {
  kRowCount = 240,
  kColumnCount = 2000,
  kInflowSpacing = 16,
  kFirstFluxStep = 20,
  kFailureStep = 50,
  kStepCount = 55
};

typedef double Row[kColumnCount];
static Row upstream[kRowCount];

static void gather_upstream_row(const Row* depth, size_t row) {
  if (row % kInflowSpacing != 0) return;
  const size_t source = (row + kRowCount / 2) % kRowCount;
  const tdm_slice slices[] = {{source, source + 1, 1}, {0, kColumnCount, 1}};
  tdm_gather_cells(depth, slices, upstream[row], sizeof(Row));
}

int main(int argument_count, char** arguments) {
  const int is_control = argument_count > 1 && strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const size_t begin = kRowCount * rank / worker_count, end = kRowCount * (rank + 1) / worker_count;
  const tdm_tile_dimension dimensions[] = {{.extent = kRowCount, .begin = begin, .end = end},
                                           {.extent = kColumnCount, .end = kColumnCount}};
  const tdm_tiling* tiling;
  tdm_declare_tiling("grid", 2, dimensions, 0, &tiling);
  Row *depths[2], *flux;
  tdm_map_tiled_array("depth.0", tiling, TDM_REAL, sizeof(double), (void**)&depths[0]);
  tdm_map_tiled_array("depth.1", tiling, TDM_REAL, sizeof(double), (void**)&depths[1]);
  tdm_map_tiled_array("flux", tiling, TDM_REAL, sizeof(double), (void**)&flux);

  for (int step = 0; step < kStepCount; ++step) {
    const Row* depth = depths[step % 2];
    Row* next_depth = depths[1 - step % 2];
    for (size_t row = begin; is_control && row < end; ++row) gather_upstream_row(depth, row);
#pragma omp parallel for num_threads(2)
    for (size_t row = begin; row < end; ++row) {
      for (size_t column = 0; step >= kFirstFluxStep && column < kColumnCount; ++column)
        flux[row][column] = 1;
      if (!is_control) gather_upstream_row(depth, row);
      for (size_t column = 0; column < kColumnCount; ++column) {
        next_depth[row][column] =
            depth[row][column] + flux[row][column] + 1 + upstream[row][column] / 1e12;
        flux[row][column] = 0;
      }
    }
    tdm_wait_barrier();
    if (step == kFailureStep && rank == 0) {
      puts("READY");
      wait_for_flag_file(".", "killed", 20000);
    }
  }
  if (rank == 0) printf("RESULT %g\n", depths[kStepCount % 2][0][0]);
  tdm_finalize_worker();
}
