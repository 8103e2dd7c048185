/* A restartable program. Rank 1 writes and closes "local/result" in step 1, and rank 0 creates
 * "written" in step 2. While "hold" exists, rank 0 does not arrive, and creates "held". The program
 * ends once "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int write_file(const char* path) {
  FILE* file = fopen(path, "w");
  return file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0;
}

static int wait_while_held(void) {
  if (access("hold", F_OK) != 0) return 0;
  if (write_file("held") != 0) return 1;
  while (access("hold", F_OK) == 0) usleep(20000);
  return 0;
}

int main(void) {
  tdm_position* position;
  if (tdm_init_worker(TDM_RESTARTABLE | TDM_RESUMABLE) != TDM_OK ||
      tdm_map_position("position", &position) != TDM_OK) {
    return 3;
  }
  const int rank = tdm_get_rank();
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    if (rank == 1 && position->step == 1 && write_file("local/result") != 0) return 3;
    if (rank == 0 && position->step == 2 && write_file("written") != 0) return 3;
    if (rank == 0 && wait_while_held() != 0) return 3;
    tdm_contribute_value(0, TDM_SUM, rank == 0 && access("stop", F_OK) == 0);
    tdm_advance_step(position);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  tdm_finalize_worker();
}
