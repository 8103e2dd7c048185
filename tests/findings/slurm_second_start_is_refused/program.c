// Rank 0 appends a line to the file in the argument, if there is one. All ranks then wait for the
// file "continue", before their first barrier.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (tdm_init_worker(0) < 0) return 3;
  if (tdm_get_rank() == 0) {
    FILE* file = argument_count > 1 ? fopen(arguments[1], "a") : NULL;
    if (file != NULL && (fputs("header\n", file) < 0 || fclose(file) != 0)) return 3;
    puts("waiting");
    fflush(stdout);
  }
  while (access("continue", F_OK) != 0) usleep(50000);
  tdm_wait_barrier();
  tdm_finalize_worker();
}
