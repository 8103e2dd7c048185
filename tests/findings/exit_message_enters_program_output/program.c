/* Rank 1 prints one line in each of 4 steps, and waits for the file "continue" before the last one.
 */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 0; step < 4; ++step) {
    while (step == 3 && access("continue", F_OK) != 0) usleep(20000);
    if (tdm_get_rank() == 1) printf("step %d\n", step);
    fflush(stdout);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
