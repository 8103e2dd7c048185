/* Prints its result once the file "continue" exists. It builds the text at run time, so that no
 * other file contains it. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("running"), fflush(stdout);
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("maximum depth %d\n", 4711), fflush(stdout);
  tdm_finalize_worker();
  return tdm_get_rank() == 0 && fopen("finished", "w") == NULL;
}
