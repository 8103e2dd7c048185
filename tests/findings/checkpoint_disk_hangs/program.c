#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  long* steps;
  tdm_init_worker(0);
  tdm_map_region("steps", 2 * sizeof(long), (void**)&steps);
  for (long step = 1;; ++step) {
    usleep(100000);
    steps[tdm_get_rank()] = step;
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) dprintf(STDOUT_FILENO, "step %ld\n", step);
  }
}
