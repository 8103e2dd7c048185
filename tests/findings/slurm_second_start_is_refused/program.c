// Rank 0 appends a line to the file "setup" before tdm_init_worker, or to "output" after it, if the
// argument is that name. All ranks then wait for the file "continue", before their first barrier.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void append_header(const char* path, const char* selected_path) {
  const char* rank = getenv("TIDEMARK_RANK");
  if (strcmp(path, selected_path) != 0 || rank == NULL || strcmp(rank, "0") != 0) return;
  FILE* file = fopen(path, "a");
  if (file == NULL || fputs("header\n", file) < 0 || fclose(file) != 0) exit(3);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 3;
  append_header("setup", arguments[1]);
  if (tdm_init_worker(0) < 0) return 3;
  append_header("output", arguments[1]);
  if (tdm_get_rank() == 0) {
    puts("waiting");
    fflush(stdout);
  }
  while (access("continue", F_OK) != 0) usleep(50000);
  tdm_wait_barrier();
  tdm_finalize_worker();
}
