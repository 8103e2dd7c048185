/* Usage: program [restartable]
 * Rank 1 reads the file "input": before tdm_init_worker if it is restartable, and otherwise in a
 * logged interval. All ranks then wait for the file "continue". */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void read_input(void) {
  if (atoi(getenv("TIDEMARK_RANK")) != 1) return;
  FILE* file = fopen("input", "r");
  if (file == NULL || fgetc(file) != 'x') exit(3);
  fclose(file);
}

int main(int argc, char** argv) {
  if (argc > 1) read_input();
  tdm_init_worker(argc > 1 ? TDM_RESTARTABLE : 0);
  if (argc == 1) read_input();
  if (tdm_get_barrier_count() == 0) tdm_wait_barrier();
  if (tdm_get_rank() == 0) close(creat("ready", 0600));
  while (access("continue", F_OK) != 0) usleep(50000);
  tdm_finalize_worker();
}
