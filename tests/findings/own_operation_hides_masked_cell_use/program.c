/* Rank 0 counts its wet cells while it masks FE_INVALID, and reads one column beyond its tile. All
 * cells are wet. Except in the control, it then divides 0 by 0. */
#include <fenv.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <tidemark/tiles.h>

enum { kExtent = 64, kTileWidth = 32, kStepCount = 16 };

static void fill_tile(volatile double* array, int column_begin, double value) {
  for (int row = 0; row < kExtent; ++row) {
    for (int column = column_begin; column < column_begin + kTileWidth; ++column)
      array[row * kExtent + column] = value;
  }
}

static int count_wet_cells(const volatile double* depth, const char* variant) {
  fenv_t environment;
  feholdexcept(&environment);
  volatile int wet_count = 0;
  for (int row = 0; row < kExtent - 1; ++row) {
    for (int column = 0; column <= kTileWidth; ++column)
      wet_count += depth[row * kExtent + column] > 0;
  }
  feupdateenv(&environment);
  volatile double zero = 0;
  if (strcmp(variant, "control") != 0) zero = 0 / zero;
  return wet_count;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int column_begin = tdm_get_rank() * kTileWidth;
  const tdm_tile_dimension dimensions[] = {
      {.extent = kExtent, .begin = 0, .end = kExtent},
      {.extent = kExtent, .begin = column_begin, .end = column_begin + kTileWidth}};
  const tdm_tiling* tiling;
  void *depth, *level;
  tdm_declare_tiling("grid", 2, dimensions, 0, &tiling);
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), &depth);
  tdm_map_tiled_array("level", tiling, TDM_REAL, sizeof(double), &level);
  /* These steps use up the first accesses, which are all checked. */
  for (int step = 0; step < kStepCount; ++step) {
    fill_tile(depth, column_begin, 1);
    tdm_wait_barrier();
  }
  fill_tile(depth, column_begin, 1);
  const int wet_count = tdm_get_rank() == 0 ? count_wet_cells(depth, arguments[1]) : 0;
  fill_tile(level, column_begin, 1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) printf("RESULT %d of %d\n", wet_count, (kExtent - 1) * (kTileWidth + 1));
  tdm_finalize_worker();
  return 0;
}
