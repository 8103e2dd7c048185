/* Each slot gets one broadcast of 1 MiB, as if 257 ranks exchanged their parts. To need few
 * processes, two ranks share the slots, and commit each with a release. Every array and every
 * commit is within its limit. The control has 32 slots. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

static char part[TDM_MAX_SLOT_SIZE];

int main(int argument_count, char** arguments) {
  const uint32_t slot_count = argument_count > 1 && strcmp(arguments[1], "control") == 0 ? 32 : 257;
  tdm_init_worker(0);
  const uint32_t rank = tdm_get_rank();
  for (uint32_t slot = rank; slot < slot_count; slot += tdm_get_worker_count()) {
    memset(part, 1 + slot % 100, sizeof part);
    tdm_acquire_lock(rank);
    tdm_broadcast_bytes(slot, part, sizeof part);
    tdm_release_lock(rank);
  }
  tdm_wait_barrier();
  tdm_get_broadcast(slot_count - 1, part, sizeof part);
  printf("RESULT %s\n", part[0] == (char)(1 + (slot_count - 1) % 100) ? "right" : "wrong");
  tdm_finalize_worker();
}
