/* Increments the cells of a tiled array in two steps. The control uses an ordinary region. */
#include <string.h>
#include <tidemark/tiles.h>

enum { kCellCount = 1000 };

/* Valgrind leaves these bytes in the floating-point registers of the next signal's frame. */
__attribute__((noinline)) static void fill_stack(void) {
  volatile unsigned char bytes[1 << 16];
  for (size_t index = 0; index < sizeof bytes; ++index) bytes[index] = 0xff;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension tile = {
      .extent = kCellCount, .begin = rank * kCellCount / 2, .end = (rank + 1) * kCellCount / 2};
  double* depth;
  if (argument_count > 1 && strcmp(arguments[1], "control") == 0) {
    tdm_map_region("depth", kCellCount * sizeof(double), (void**)&depth);
  } else {
    const tdm_tiling* tiling;
    tdm_declare_tiling("grid", 1, &tile, 0, &tiling);
    tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), (void**)&depth);
  }
  for (int step = 0; step < 2; ++step) {
    fill_stack();
    for (size_t cell = tile.begin; cell < tile.end; ++cell) depth[cell] += 1;
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
