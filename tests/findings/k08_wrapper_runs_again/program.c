/* Rank 1 appends one row per step to the file named by RESULT_FILE. After row 60 it waits for the
 * file "continue". */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int is_writer = tdm_get_rank() == 1;
  for (int step = 0; step < 100; ++step) {
    if (is_writer) {
      FILE* file = fopen(getenv("RESULT_FILE"), "a");
      if (file == NULL || fprintf(file, "%d\n", step) < 0 || fclose(file) != 0) return 3;
    }
    tdm_wait_barrier();
    if (is_writer && step == 60) puts("waiting"), fflush(stdout);
    while (is_writer && step == 60 && access("continue", F_OK) != 0) usleep(20000);
  }
  return tdm_finalize_worker();
}
