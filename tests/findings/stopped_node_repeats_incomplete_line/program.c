/* Rank 1 prints one line of 100,000 zeros in 20 steps, and ends it once the file "continue" exists.
 */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 0; step < 20; ++step) {
    if (tdm_get_rank() == 1) printf("%05000d", 0);
    fflush(stdout);
    tdm_wait_barrier();
  }
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 1) putchar('\n');
  tdm_finalize_worker();
}
