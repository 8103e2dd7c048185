/* A resumable program that advances its position only after the step's barrier. The control
 * advances it before. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 600 };

int main(int argument_count, char** arguments) {
  const int is_control = argument_count > 1 && strcmp(arguments[1], "control") == 0;
  tdm_init_worker(TDM_RESUMABLE);
  int* totals;
  tdm_map_region("totals", 2 * sizeof(int), (void**)&totals);
  tdm_position* position;
  tdm_map_position("position", &position);
  for (uint64_t step = position->step; step < kStepCount; ++step) {
    totals[tdm_get_rank()] += 1;
    if (is_control) tdm_advance_step(position);
    tdm_wait_barrier();
    if (!is_control) tdm_advance_step(position);
    if (tdm_get_rank() == 0) printf("step %d\n", (int)step);
    /* The first job stays slow until the script has stopped it. */
    if (step >= 3 && access("resumed", F_OK) != 0) usleep(200000);
  }
  if (tdm_get_rank() == 0) printf("RESULT %d\n", totals[0]);
  tdm_finalize_worker();
}
