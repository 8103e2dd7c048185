/* Rank 1 prints one line per step until the file "stop" exists. In step 10 it starts a background
 * command, which prints a line after step 20. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const char* command = "(until grep -q 'step 20' job.log; do sleep 0.05; done; echo background) &";
  int* last_step;
  tdm_map_region("last_step", sizeof *last_step, (void**)&last_step);
  for (int step = 1; *last_step == 0; ++step) {
    tdm_wait_barrier();
    if (tdm_get_rank() == 1) {
      if (step == 10 && system(command) != 0) return 3;
      printf("step %d\n", step - 1);
      fflush(stdout);
      if (access("stop", F_OK) == 0) *last_step = step;
    }
    usleep(50000);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
