/* Adds RATE to a shared level in each step up to LAST_STEP. Before PAUSE_STEP, it waits until the
 * file FLAG_NAME exists. Usage: program RATE PAUSE_STEP LAST_STEP FLAG_NAME */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  tdm_init_worker(TDM_RESTARTABLE);
  long* level;
  tdm_map_region("level", sizeof *level, (void**)&level);
  tdm_position* position;
  tdm_map_position("position", &position);
  const int is_first_rank = tdm_get_rank() == 0;
  while (position->step < strtoul(argv[3], NULL, 10)) {
    if (position->step == strtoul(argv[2], NULL, 10)) {
      if (is_first_rank) puts("paused");
      wait_for_flag_file(".", argv[4], 10000);
    }
    if (is_first_rank) *level += atol(argv[1]);
    tdm_advance_step(position);
    tdm_wait_barrier();
  }
  if (is_first_rank) printf("level %ld\n", *level);
  tdm_finalize_worker();
}
