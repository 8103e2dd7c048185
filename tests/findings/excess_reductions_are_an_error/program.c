/* The broadcasts of the first barrier have 64 MiB, and those of the second 1 MiB. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

static char part[TDM_MAX_SLOT_SIZE];

static void exchange_parts(uint32_t slot_count) {
  const uint32_t rank = tdm_get_rank();
  for (uint32_t slot = rank; slot < slot_count; slot += tdm_get_worker_count()) {
    memset(part, 7, sizeof part);
    tdm_acquire_lock(rank);
    tdm_broadcast_bytes(slot, part, sizeof part);
    tdm_release_lock(rank);
  }
  tdm_contribute_value(0, TDM_SUM, 1.5);
  tdm_wait_barrier();
  memset(part, 0, sizeof part);
  const tdm_status status = tdm_get_broadcast(0, part, sizeof part);
  double sum = 0;
  tdm_get_reduction(0, TDM_SUM, &sum);
  printf("RESULT %u %s %d %g\n", slot_count,
         status == TDM_OK                    ? "ok"
         : status == TDM_ERROR_OUT_OF_MEMORY ? "no memory"
                                             : "error",
         part[0], sum);
}

int main(void) {
  tdm_init_worker(TDM_RETURN_ERRORS);
  exchange_parts(64);
  exchange_parts(1);
  tdm_finalize_worker();
}
