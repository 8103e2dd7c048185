/* Rank 1 runs a command inside a split barrier. The others arrive once "arrive" exists. After the
 * barrier, rank 1 writes its process ID, and waits for "finish". */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(20000);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  tdm_wait_barrier();
  const int rank = tdm_get_rank();
  if (rank != 1) wait_for_file("arrive");
  tdm_arrive_at_barrier();
  if (rank == 1) {
    if (*arguments[1] != '\0' && system(arguments[1]) != 0) return 3;
    if (fclose(fopen("waiting", "w")) != 0) return 3;
  }
  tdm_complete_barrier();
  if (rank == 1) {
    FILE* file = fopen("process_id", "w");
    if (file == NULL || fprintf(file, "%d\n", getpid()) < 0 || fclose(file) != 0) return 3;
    wait_for_file("finish");
  }
  tdm_finalize_worker();
}
