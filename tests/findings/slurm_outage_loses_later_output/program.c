/* Runs steps until the file "stop" exists. Each rank then prints one line. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  printf("result of rank %d\n", tdm_get_rank());
  tdm_finalize_worker();
}
