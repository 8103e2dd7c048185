/* Usage: program feupdateenv|ilogb trigger|control. It accesses no cell. */
#include <fenv.h>
#include <math.h>
#include <string.h>
#include <tidemark/tiles.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension dimension = {.extent = 2, .begin = rank, .end = rank + 1};
  const int flags = strcmp(arguments[2], "control") == 0 ? TDM_ALLOW_INVALID_OPERATIONS : 0;
  const tdm_tiling* tiling;
  void* depth;
  tdm_declare_tiling("grid", 1, &dimension, flags, &tiling);
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), &depth);
  volatile double number = 0;
  if (strcmp(arguments[1], "feupdateenv") == 0) {
    fenv_t environment;
    feholdexcept(&environment);
    number = 0 / number;
    feupdateenv(&environment);
  } else {
    number = NAN;
    number = ilogb(number);
  }
  return tdm_finalize_worker();
}
