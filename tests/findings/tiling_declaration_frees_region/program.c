/* Rank 0 loads the terrain into a region, and after a barrier requests its free, which acts at the
 * next barrier. Before that barrier, the ranks declare a tiling, and initialize their tiles from
 * the terrain. The control frees it after the declaration. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tiles.h>

enum { kCellCount = 1000 };

int main(int argument_count, char** arguments) {
  const int is_control = argument_count > 1 && strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  double* terrain;
  if (rank == 0) {
    tdm_map_region("terrain", kCellCount * sizeof(double), (void**)&terrain);
    for (size_t cell = 0; cell < kCellCount; ++cell) terrain[cell] = 1;
  }
  tdm_wait_barrier();
  if (rank == 0 && !is_control) tdm_free_region("terrain");

  const tdm_tile_dimension dimension = {
      .extent = kCellCount, .begin = rank * kCellCount / 2, .end = (rank + 1) * kCellCount / 2};
  const tdm_tiling* tiling;
  tdm_declare_tiling("grid", 1, &dimension, 0, &tiling);
  if (rank == 0 && is_control) tdm_free_region("terrain");
  double* bed;
  tdm_map_tiled_array("bed", tiling, TDM_REAL, sizeof(double), (void**)&bed);
  tdm_map_region("terrain", kCellCount * sizeof(double), (void**)&terrain);
  for (size_t cell = dimension.begin; cell < dimension.end; ++cell) {
    bed[cell] = terrain[cell];
    tdm_contribute_value(0, TDM_SUM, bed[cell]);
  }
  tdm_wait_barrier();
  double sum;
  tdm_get_reduction(0, TDM_SUM, &sum);
  if (rank == 0) printf("RESULT %g\n", sum);
  tdm_finalize_worker();
}
