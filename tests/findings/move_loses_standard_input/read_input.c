/* Rank 0 reads all of its standard input. The ranks then run steps until the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  long input_size = 0;
  while (getchar() != EOF) ++input_size;
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("finished with %ld bytes of input\n", input_size);
  tdm_finalize_worker();
}
