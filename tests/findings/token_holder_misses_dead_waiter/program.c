/* Usage: program NEXT_RANK. Rank 1 is killed while it waits for the lock that rank 0 holds. Rank 0
 * then releases the lock, NEXT_RANK acquires it three times, and rank 2 acquires it last. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum { kLockId = 7 };

static void print_acquire_status(void) {
  const tdm_status status = tdm_acquire_lock(kLockId);
  FILE* file = fopen("statuses.txt", "a");
  fprintf(file, "%d", status);
  fclose(file);
  tdm_release_lock(kLockId);
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank();
  if (tdm_get_barrier_count() == 0) {
    if (rank == 0) tdm_acquire_lock(kLockId);
    tdm_wait_barrier();
  }
  if (rank == 1 && tdm_get_restart_count() == 0) {
    printf("waiter %d\n", getpid());
    fflush(stdout);
    tdm_acquire_lock(kLockId);
  }
  if (rank == 1) fclose(fopen("restarted", "w"));
  if (rank == 0) {
    wait_for_flag_file(".", "restarted", 10000);
    tdm_release_lock(kLockId);
  }
  tdm_wait_barrier();
  for (int count = 0; rank == atoi(argv[1]) && count < 3; ++count) print_acquire_status();
  tdm_wait_barrier();
  if (rank == 2) print_acquire_status();
  tdm_finalize_worker();
  return 0;
}
