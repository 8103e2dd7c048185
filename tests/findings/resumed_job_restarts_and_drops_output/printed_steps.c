/* Rank 0 prints one line of about 200 bytes per step until the file "stop" exists, then a result.
 */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  setlinebuf(stdout);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    if (tdm_get_rank() == 0) printf("STEP %lu %200d\n", tdm_get_barrier_count(), 0);
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) puts("RESULT");
  tdm_finalize_worker();
}
