/* Each rank buffers a line for runs.log, and closes that file before tdm_init_worker. Rank 1 opens
 * it first, and closes it once the file "continue" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  const int rank = atoi(getenv("TIDEMARK_RANK"));
  FILE* file = fopen("runs.log", "a");
  if (file == NULL || fprintf(file, "rank %d\n", rank) < 0) return 3;
  printf("rank %d waits\n", rank), fflush(stdout);
  while (access(rank == 1 ? "continue" : "opened", F_OK) != 0) usleep(20000);
  if (fclose(file) != 0) return 3;
  tdm_init_worker(0);
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
