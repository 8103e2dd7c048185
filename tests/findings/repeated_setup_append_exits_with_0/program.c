/* Usage: program flushed|buffered|later. Each rank appends a line to runs.log, and waits for the
 * file "continue" before tdm_init_worker. The line is written before that wait, after the
 * initialization, or between the two. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void append_line(int is_flushed) {
  FILE* file = fopen("runs.log", "a");
  if (file == NULL || fprintf(file, "started as %d\n", getpid()) < 0) exit(3);
  if (is_flushed) fflush(file);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const int is_later = strcmp(arguments[1], "later") == 0;
  if (!is_later) append_line(strcmp(arguments[1], "flushed") == 0);
  printf("rank %s waits as %d\n", getenv("TIDEMARK_RANK"), getpid()), fflush(stdout);
  while (access("continue", F_OK) != 0) usleep(20000);
  if (is_later) append_line(1);
  tdm_init_worker(0);
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
