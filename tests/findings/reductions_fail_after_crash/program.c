/* In each step, every rank adds to 8 integer sums of 1 MiB. It ends when the file "end" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kSlotCount = 8, kValueCount = TDM_MAX_SLOT_SIZE / sizeof(int64_t) - 8 };
static int64_t values[kValueCount];

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  double is_last_step = 0;
  for (long step = 1; is_last_step <= 0; ++step) {
    for (int index = 0; index < kValueCount; ++index) values[index] = step + index;
    for (int slot = 0; slot < kSlotCount; ++slot)
      tdm_contribute_integers(slot, TDM_SUM, values, kValueCount);
    if (rank == 0 && access("end", F_OK) == 0) tdm_contribute_value(0, TDM_MAXIMUM, 1);
    tdm_wait_barrier();
    for (int slot = 0; slot < kSlotCount; ++slot) {
      tdm_get_integer_reductions(slot, TDM_SUM, values, kValueCount);
      if (values[5] != (step + 5) * tdm_get_worker_count()) return 9;
    }
    tdm_get_reduction(0, TDM_MAXIMUM, &is_last_step);
    if (rank == 0) printf("STEP %ld\n", step), fflush(stdout);
    usleep(100000);
  }
  return tdm_finalize_worker();
}
