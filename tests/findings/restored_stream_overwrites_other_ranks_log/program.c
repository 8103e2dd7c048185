/* Each rank prints one line before and one after the failure. */
#include <stdio.h>

#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  printf("rank %d has started\n", tdm_get_rank());
  fflush(stdout);
  wait_for_stop_file();
  printf("rank %d has finished\n", tdm_get_rank());
  tdm_finalize_worker();
}
