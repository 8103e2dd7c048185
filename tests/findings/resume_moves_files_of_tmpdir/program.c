// Each rank keeps three files in $TMPDIR: an open one, one that it opens in each step, and one that
// a subprocess copies. With an argument, it resolves the links of $TMPDIR first. The program ends
// once the file "finish" exists, and prints whether the files have one line for each step.
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long count_lines(FILE* file) {
  long line_count = 0;
  if (file == NULL || fseek(file, 0, SEEK_SET) != 0) return -1;
  for (int byte = 0; (byte = fgetc(file)) != EOF;) line_count += byte == '\n';
  return line_count;
}

static FILE* open_file(const char* directory, const char* name) {
  char path[2 * PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", directory, name);
  return fopen(path, "a+");
}

int main(int argument_count, char** arguments) {
  (void)arguments;
  if (tdm_init_worker(0) < 0) return 3;
  const char* directory = argument_count > 1 ? realpath(getenv("TMPDIR"), NULL) : getenv("TMPDIR");
  FILE* open_log = open_file(directory, "open");
  long step_count = 0;
  for (double finish_count = 0; finish_count == 0; ++step_count) {
    const int is_last_step = access("finish", F_OK) == 0;
    FILE* file = open_file(directory, "closed");
    if (file != NULL && (fputs("step\n", file) < 0 || fclose(file) != 0)) return 3;
    if (fputs("step\n", open_log) < 0 || fflush(open_log) != 0) return 3;
    if (tdm_get_rank() == 0) printf("step %ld\n", step_count), fflush(stdout);
    tdm_contribute_value(0, TDM_SUM, is_last_step);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &finish_count);
    usleep(50000);
  }
  // NOLINTNEXTLINE(cert-env33-c)
  const int is_exact = system("cp \"$TMPDIR/closed\" \"$TMPDIR/copy\"") == 0 &&
                       count_lines(open_log) == step_count &&
                       count_lines(open_file(directory, "copy")) == step_count;
  puts(is_exact ? "exact" : "different");
  tdm_finalize_worker();
}
