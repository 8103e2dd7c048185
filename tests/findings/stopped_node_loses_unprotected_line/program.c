/* Usage: program protected|unprotected. Rank 1 flushes 100,000 zeros without a newline in 20 steps,
 * and ends the line once the file "continue" exists. An open pipe ends its protection. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position;
  tdm_map_position("position", &position);
  int pipe_ends[2];
  if (arguments[1][0] == 'u' && tdm_get_rank() == 1 && pipe(pipe_ends) != 0) return 3;
  while (position->step <= 20) {
    const int is_last_step = position->step == 20;
    if (tdm_get_rank() == 1 && !is_last_step) printf("%05000d", 0), fflush(stdout);
    while (tdm_get_rank() == 0 && is_last_step && access("continue", F_OK) != 0) usleep(20000);
    tdm_advance_step(position);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 1) putchar('\n');
  return tdm_finalize_worker();
}
