/* The program raises FE_INVALID as NumPy does for the logarithm of a negative float32. In the
 * control it divides 0 by 0. It accesses no cell. */
#include <fenv.h>
#include <string.h>
#include <tidemark/tiles.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension dimension = {.extent = 2, .begin = rank, .end = rank + 1};
  const tdm_tiling* tiling;
  void* depth;
  tdm_declare_tiling("grid", 1, &dimension, 0, &tiling);
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), &depth);
  volatile double number = 0;
  if (strcmp(arguments[1], "control") == 0) {
    number = 0 / number;
  } else {
    feraiseexcept(FE_INVALID);
  }
  tdm_finalize_worker();
  return 0;
}
