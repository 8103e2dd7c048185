// A restartable program that prints a line in each step. Rank 0 counts its input after the last.
#include "feature.h"

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position;
  tdm_map_position("position", &position);
  while (position->step < 6) {
    const int step = (int)position->step + 1;
    reach_step_point("step", step);
    // The commit follows an incomplete line, which the start of a new stream ends.
    printf(step == 2 ? "rank %d step %d" : "rank %d step %d\n", tdm_get_rank(), step);
    fflush(stdout);
    tdm_advance_step(position);
    tdm_wait_barrier();
    if (step == 2) {
      reach_crash_point("incomplete_line");
      putchar('\n');
    }
  }
  if (tdm_get_rank() == 0) {
    long size = 0;
    while (getchar() != EOF) ++size;
    printf("rank 0 has read %ld bytes\n", size);
  }
  reach_crash_point("finish");
  return tdm_finalize_worker();
}
