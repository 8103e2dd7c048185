/* A resumable program. Rank 1 writes and closes "local/result" in step 1. It ends once the file
 * "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_position* position;
  if (tdm_init_worker(TDM_RESUMABLE) != TDM_OK || tdm_map_position("position", &position) != TDM_OK)
    return 3;
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    if (tdm_get_rank() == 1 && position->step == 1) {
      FILE* file = fopen("local/result", "w");
      if (file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
    }
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_advance_step(position);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  tdm_finalize_worker();
}
