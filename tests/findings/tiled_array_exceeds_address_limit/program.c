/* Each of two ranks writes one cell of its half of an 8 GB array. The control uses an ordinary
 * region. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tiles.h>

int main(int argument_count, char** arguments) {
  const size_t cell_count = 1000000000;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension tile = {
      .extent = cell_count, .begin = rank * cell_count / 2, .end = (rank + 1) * cell_count / 2};
  double* depth;
  if (argument_count > 1 && strcmp(arguments[1], "control") == 0) {
    tdm_map_region("depth", cell_count * sizeof(double), (void**)&depth);
  } else {
    const tdm_tiling* tiling;
    tdm_declare_tiling("grid", 1, &tile, 0, &tiling);
    tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), (void**)&depth);
  }
  printf("mapped\n");
  depth[tile.begin] = 1;
  tdm_finalize_worker();
}
