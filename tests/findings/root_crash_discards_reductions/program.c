/* In each step, every rank but 0 contributes 8 MiB to slots of its own. It ends when the file "end"
 * exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { SLOT_COUNT = 8, VALUE_COUNT = TDM_MAX_SLOT_SIZE / sizeof(int64_t) - 8 };
static int64_t values[VALUE_COUNT];

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  double is_last_step = 0;
  for (long step = 1; is_last_step <= 0; ++step) {
    for (int index = 0; index < VALUE_COUNT; ++index) values[index] = step + index;
    for (int slot = 0; rank != 0 && slot < SLOT_COUNT; ++slot)
      tdm_contribute_integers(rank * SLOT_COUNT + slot, TDM_SUM, values, VALUE_COUNT);
    if (rank == 0 && access("end", F_OK) == 0) tdm_contribute_value(0, TDM_MAXIMUM, 1);
    tdm_wait_barrier();
    tdm_get_integer_reductions(SLOT_COUNT, TDM_SUM, values, VALUE_COUNT);
    if (values[5] != step + 5) return 9;
    tdm_get_reduction(0, TDM_MAXIMUM, &is_last_step);
    if (rank == 0) printf("STEP %ld\n", step), fflush(stdout);
    usleep(100000);
  }
  return tdm_finalize_worker();
}
