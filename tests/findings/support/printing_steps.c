/* A restartable program whose rank 1 prints and flushes a line of 1 KB in each step.
 * Usage: printing_steps STEP_COUNT */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position;
  tdm_map_position("position", &position);
  while (position->step < atol(argv[1])) {
    if (tdm_get_rank() == 1) {
      printf("step %06ld %0987d\n", (long)position->step, 0);
      fflush(stdout);
    }
    tdm_advance_step(position);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
