/* Rank 0 signals a condition variable many times, and then ends the wait of rank 1. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

int main(void) {
  tdm_init_worker(0);
  char* is_done;
  tdm_map_region("flag", 1, (void**)&is_done);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts("ready"), fflush(stdout);
    wait_for_flag_file(".", "signal", 20000);
    for (int index = 0; index < 1000000; ++index) tdm_signal_condition(0);
  }
  tdm_acquire_lock(0);
  if (tdm_get_rank() == 0) *is_done = 1;
  tdm_signal_condition(0);
  while (!*is_done) tdm_wait_condition(0, 0, TDM_NO_TIMEOUT);
  tdm_release_lock(0);
  return tdm_finalize_worker();
}
