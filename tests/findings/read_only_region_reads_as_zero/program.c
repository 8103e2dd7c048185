/* Rank 0 initializes a constant array. Each rank then makes it read-only, unless the argument is
 * "control", and sums it. */
#include <string.h>
#include <sys/mman.h>

#include "rank_failure.h"

enum { kCellCount = 1 << 16 };

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2);
  tdm_init_worker(0);
  double* terrain = NULL;
  tdm_map_region("terrain", kCellCount * sizeof *terrain, (void**)&terrain);
  for (int index = 0; tdm_get_rank() == 0 && index < kCellCount; ++index) terrain[index] = 1;
  tdm_wait_barrier();
  /* A refusal would be correct too, so the result is ignored. */
  if (strcmp(arguments[1], "control") != 0)
    mprotect(terrain, kCellCount * sizeof *terrain, PROT_READ);
  double total = 0;
  for (int index = 0; index < kCellCount; ++index) total += terrain[index];
  tdm_contribute_value(0, TDM_SUM, total);
  tdm_wait_barrier();
  tdm_get_reduction(0, TDM_SUM, &total);
  if (tdm_get_rank() == 0) printf("RESULT %.0f\n", total);
  return tdm_finalize_worker();
}
