/* Each rank prints one token per step on a single line, until the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    printf("%d:%lu,", rank, tdm_get_barrier_count());
    fflush(stdout);
    usleep(30000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  /* Rank 1 exits last, as a rank does that writes the results. */
  if (rank == 1) sleep(2);
}
