/* For the programs of own_disks.sh. */
#pragma once

#include <tidemark/tidemark.h>
#include <unistd.h>

/* Passes barriers until rank 0 sees the file "stop". */
static inline void wait_for_stop_file(void) {
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
}
