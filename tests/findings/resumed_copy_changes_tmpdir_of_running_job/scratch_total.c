/* Each rank appends one line per step to a file in $TMPDIR, until the file "finish" exists. Rank 0
 * then prints the number of steps, and the number of lines of all ranks. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  char path[4096];
  snprintf(path, sizeof path, "%s/lines", getenv("TMPDIR"));
  int step_count = 0;
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    FILE* file = fopen(path, "a");
    if (file == NULL || fprintf(file, "%d\n", ++step_count) < 0 || fclose(file) != 0) return 3;
    if (tdm_get_rank() == 0) printf("step %d\n", step_count), fflush(stdout);
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("finish", F_OK) == 0);
    tdm_wait_barrier();
  }
  double line_count = 0;
  FILE* file = fopen(path, "r");
  for (int character; file != NULL && (character = fgetc(file)) != EOF;)
    line_count += character == '\n';
  tdm_contribute_value(1, TDM_SUM, line_count);
  tdm_wait_barrier();
  tdm_get_reduction(1, TDM_SUM, &line_count);
  if (tdm_get_rank() == 0)
    printf("result %d %.0f\n", step_count * tdm_get_worker_count(), line_count);
  tdm_finalize_worker();
}
