// Usage: solver late|early
// Announces the run on the standard output and in an appended log, and then prepares its input for
// 4 s. It calls tdm_init_worker after that setup, or before it.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const int is_late = argument_count > 1 && strcmp(arguments[1], "late") == 0;
  if (!is_late) tdm_init_worker(0);
  if (atoi(getenv("TIDEMARK_RANK")) == 0) {
    FILE* log = fopen("runs.log", "a");
    fputs("run started\n", log);
    fclose(log);
    puts("reading the bathymetry");
    fflush(stdout);
  }
  sleep(4);
  if (is_late) tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("done");
  tdm_finalize_worker();
}
