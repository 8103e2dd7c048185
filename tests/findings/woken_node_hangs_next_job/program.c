/* Each rank prints a line in each step, until the file "finish" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    printf("rank %d step %lu\n", tdm_get_rank(), tdm_get_barrier_count());
    usleep(30000);
    tdm_contribute_value(0, TDM_SUM, access("finish", F_OK) == 0);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
