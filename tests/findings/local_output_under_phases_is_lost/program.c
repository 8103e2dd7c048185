/* A restartable program whose rank 1 writes "local/result" in its first step. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position = NULL;
  tdm_map_position("position", &position);
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    if (position->step == 0 && tdm_get_rank() == 1) {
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
