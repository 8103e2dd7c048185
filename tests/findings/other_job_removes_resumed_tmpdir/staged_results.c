/* Usage: staged_results STEP_COUNT
 * Each rank appends one line per step to a file in $TMPDIR. After tdm_finalize_worker, it waits for
 * the file "publish.RANK", which stands for its postprocessing, and then writes the number of lines
 * to "result.RANK". */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  char scratch_path[4096], path[64];
  snprintf(scratch_path, sizeof scratch_path, "%s/lines", getenv("TMPDIR"));
  for (int step = 1; step <= atoi(arguments[1]); ++step) {
    FILE* file = fopen(scratch_path, "a");
    if (file == NULL || fprintf(file, "%d\n", step) < 0 || fclose(file) != 0) return 3;
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    usleep(50000);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  if (rank == 0) printf("finalized\n"), fflush(stdout);
  snprintf(path, sizeof path, "publish.%d", rank);
  while (access(path, F_OK) != 0) usleep(50000);
  int line_count = 0;
  FILE* file = fopen(scratch_path, "r");
  for (int character; file != NULL && (character = fgetc(file)) != EOF;)
    line_count += character == '\n';
  snprintf(path, sizeof path, "result.%d", rank);
  file = fopen(path, "w");
  return file == NULL || fprintf(file, "%d\n", line_count) < 0 || fclose(file) != 0 ? 3 : 0;
}
