/* Maps and frees tiled arrays of 48 GB, 1.9 TB in all. Each of two ranks has a small tile, which
 * must be zero at first and must keep its value while the next array is mapped. */
#include <stdio.h>
#include <tidemark/tiles.h>

enum { kArrayCount = 40 };

int main(void) {
  const size_t cell_count = 6000000000;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension tile = {.extent = cell_count,
                                   .begin = rank * (cell_count - 1000),
                                   .end = rank * (cell_count - 1000) + 1000};
  const tdm_tiling* tiling;
  tdm_declare_tiling("grid", 1, &tile, 0, &tiling);
  double* old_depth = NULL;
  for (int number = 0; number < kArrayCount; ++number) {
    double* depth;
    tdm_map_tiled_array(number % 2 ? "odd" : "even", tiling, TDM_REAL, sizeof(double),
                        (void**)&depth);
    if (depth[tile.begin] != 0) return 9;
    depth[tile.begin] = old_depth == NULL ? 1 : old_depth[tile.begin] + 1;
    if (old_depth != NULL) tdm_free_region(number % 2 ? "even" : "odd");
    old_depth = depth;
    tdm_wait_barrier();
  }
  printf("RESULT %g\n", old_depth[tile.begin]);
  tdm_finalize_worker();
}
