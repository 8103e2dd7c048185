/* Rank 0 broadcasts a field of TDM_MAX_CONTRIBUTION_SIZE in slots of TDM_MAX_SLOT_SIZE. The control
 * omits one slot. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

static char field[TDM_MAX_CONTRIBUTION_SIZE / TDM_MAX_SLOT_SIZE][TDM_MAX_SLOT_SIZE];

int main(int argument_count, char** arguments) {
  const uint32_t slot_count =
      sizeof field / sizeof field[0] - (argument_count > 1 && strcmp(arguments[1], "control") == 0);
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) {
    memset(field, 7, sizeof field);
    for (uint32_t slot = 0; slot < slot_count; ++slot)
      tdm_broadcast_bytes(slot, field[slot], TDM_MAX_SLOT_SIZE);
  }
  tdm_wait_barrier();
  for (uint32_t slot = 0; slot < slot_count; ++slot)
    tdm_get_broadcast(slot, field[slot], TDM_MAX_SLOT_SIZE);
  printf("RESULT %d\n", field[slot_count - 1][TDM_MAX_SLOT_SIZE - 1]);
  tdm_finalize_worker();
}
