/* Repartitions a tiled array of 48 GB five times, as tiled-arrays.md describes. To need little
 * memory, each rank uses one cell, and sets it instead of copying the array. The control uses
 * TDM_COMPACT. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tiles.h>

enum { kRowCount = 100000, kColumnCount = 120000, kTilingCount = 6 };

int main(int argument_count, char** arguments) {
  const unsigned flags =
      argument_count > 1 && strcmp(arguments[1], "control") == 0 ? TDM_COMPACT : 0;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  char name[32];
  for (size_t number = 0; number < kTilingCount; ++number) {
    const size_t cut = kRowCount / 2 + number;
    const tdm_tile_dimension dimensions[] = {{.extent = kRowCount,
                                              .begin = rank == 0 ? 0 : cut,
                                              .end = rank == 0 ? cut : kRowCount,
                                              .halo_width = 1},
                                             {.extent = kColumnCount, .end = kColumnCount}};
    const tdm_tiling* tiling;
    snprintf(name, sizeof name, "depth.%zu", number);
    tdm_declare_tiling(name, 2, dimensions, flags, &tiling);
    float* depth;
    tdm_map_tiled_array(name, tiling, TDM_REAL, sizeof(float), (void**)&depth);
    ptrdiff_t first_row, end_row;
    tdm_get_stored_range(tiling, 0, &first_row, &end_row);
    depth[(dimensions[0].begin - first_row) * kColumnCount] = 1;
    if (number != 0) {
      snprintf(name, sizeof name, "depth.%zu", number - 1);
      tdm_free_region(name);
    }
    tdm_wait_barrier();
    if (rank == 0) printf("tiling %zu is complete\n", number);
  }
  tdm_finalize_worker();
}
