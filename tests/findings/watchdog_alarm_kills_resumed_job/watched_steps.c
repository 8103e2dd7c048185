// Each step renews an alarm of 10 s, which ends a rank that hangs. The program ends once the file
// "finish" exists.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (double finish_count = 0; finish_count == 0;) {
    alarm(10);
    usleep(100000);
    if (tdm_get_rank() == 0) puts("step"), fflush(stdout);
    tdm_contribute_value(0, TDM_SUM, access("finish", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &finish_count);
  }
  tdm_finalize_worker();
}
