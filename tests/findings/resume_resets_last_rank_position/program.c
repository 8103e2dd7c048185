/* Usage: program RANK INPUT_COUNT. That rank adds the inputs to a total, with a position that no
 * other rank maps. All ranks then run steps until the file "stop" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void add_inputs(long* total, int input_count) {
  tdm_position* position;
  tdm_map_position("inputs", &position);
  while (position->step < input_count) {
    int should_run;
    tdm_begin_phase(position, 0, &should_run);
    if (should_run) {
      tdm_acquire_lock(0);
      *total += 100;
      tdm_release_lock(0);
      tdm_end_phase(position);
    }
    tdm_advance_step(position);
  }
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  tdm_init_worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  long* total;
  tdm_map_region("total", sizeof(*total), (void**)&total);
  if (tdm_get_rank() == atoi(argv[1])) add_inputs(total, atoi(argv[2]));
  tdm_position* position;
  tdm_map_position("steps", &position);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_advance_step(position);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("total %ld\n", *total);
  tdm_finalize_worker();
}
