/* Usage: program IS_SPLIT. Each rank writes one record under a flock. Rank 1 finishes its record
 * after arriving at the barrier if IS_SPLIT is 1. The others need the flock 4 s later. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int is_split = rank == 1 && atoi(arguments[1]);
  const int descriptor = open("records.txt", O_WRONLY | O_CREAT | O_APPEND, 0600);
  tdm_wait_barrier();
  if (rank != 1) sleep(4);
  flock(descriptor, LOCK_EX);
  if (is_split) tdm_arrive_at_barrier();
  if (rank == 1) {
    puts("READY");
    sleep(2);
  }
  dprintf(descriptor, "%d\n", rank);
  flock(descriptor, LOCK_UN);
  if (!is_split) tdm_arrive_at_barrier();
  tdm_complete_barrier();
  tdm_finalize_worker();
  return 0;
}
