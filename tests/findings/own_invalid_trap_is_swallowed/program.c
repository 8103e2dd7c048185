/* The program traps FE_INVALID, so that it stops at its first NaN, and divides 0 by 0. It enables
 * the trap after its setup, or in the control before it. */
#define _GNU_SOURCE
#include <fenv.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <tidemark/tiles.h>

enum { kTileWidth = 32 };

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  if (strcmp(arguments[1], "control") == 0) feenableexcept(FE_INVALID);
  const int begin = tdm_get_rank() * kTileWidth;
  const tdm_tile_dimension dimension = {
      .extent = 2 * kTileWidth, .begin = begin, .end = begin + kTileWidth};
  const tdm_tiling* tiling;
  void* address;
  tdm_declare_tiling("grid", 1, &dimension, 0, &tiling);
  tdm_map_tiled_array("velocity", tiling, TDM_REAL, sizeof(double), &address);
  double* const velocity = address;
  feenableexcept(FE_INVALID);
  const volatile double discharge = 0, depth = 0;
  velocity[begin] = discharge / depth;
  tdm_wait_barrier();
  printf("RESULT %f\n", velocity[begin]);
  tdm_finalize_worker();
  return 0;
}
