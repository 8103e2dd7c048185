/* Usage: sum_arrays ELEMENT_COUNT
 * In each of four steps, the ranks sum four arrays of ELEMENT_COUNT doubles. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

static double values[TDM_MAX_SLOT_SIZE / sizeof(double)];

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const int element_count = atoi(argv[1]);
  tdm_init_worker(0);
  for (int step = 1; step <= 4; ++step) {
    for (int index = 0; index < element_count; ++index)
      values[index] = 0.1 * (step + index + tdm_get_rank());
    for (int slot = 0; slot < 4; ++slot)
      tdm_contribute_values(slot, TDM_SUM, values, element_count);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
