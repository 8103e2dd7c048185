#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>
int main(void) {
  tdm_init_worker(0);
  for (double is_done = 0; is_done <= 0; tdm_get_reduction(0, TDM_MAXIMUM, &is_done)) {
    usleep(20000);
    tdm_contribute_value(0, TDM_MAXIMUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) puts("finished");
  tdm_finalize_worker();
}
