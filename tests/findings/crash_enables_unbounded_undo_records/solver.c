/* In each step rank 1 writes a tile of 2 MiB, and rank 0 then reads and removes it. The job waits
 * after step 2 until the file ../continue exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static char tile[2 << 20];

static void check_result(int is_successful, int step) {
  if (is_successful) return;
  fprintf(stderr, "step %d: ", step);
  perror("tile");
  exit(1);
}

int main(void) {
  tdm_init_worker(0);
  for (int step = 1; step <= 100; ++step) {
    if (tdm_get_rank() == 1) {
      FILE* file = fopen("tile", "w");
      check_result(file != NULL && fwrite(tile, sizeof tile, 1, file) == 1 && fclose(file) == 0,
                   step);
    }
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) {
      FILE* file = fopen("tile", "r");
      check_result(file != NULL && fgetc(file) == 0 && fclose(file) == 0 && unlink("tile") == 0,
                   step);
      printf("step %d\n", step);
      fflush(stdout);
    }
    for (double is_held = 1; is_held != 0; usleep(10000)) {
      tdm_contribute_value(0, TDM_MAXIMUM, step == 2 && access("../continue", F_OK) != 0);
      tdm_wait_barrier();
      tdm_get_reduction(0, TDM_MAXIMUM, &is_held);
    }
  }
  return tdm_finalize_worker();
}
