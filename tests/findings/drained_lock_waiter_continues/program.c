/* Rank 0 holds lock 1 until the file "continue" exists. Rank 1 waits for it while it holds lock 2.
 * All ranks then increment a counter under lock 0, until the file "end" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  long* counter;
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  const int rank = tdm_get_rank();
  if (rank < 2) tdm_acquire_lock(rank + 1);
  tdm_wait_barrier();
  if (rank == 1) puts("WAITING"), fflush(stdout);
  if (rank == 1 && tdm_acquire_lock(1) != TDM_OK) return 8;
  if (rank == 1 && access("continue", F_OK) != 0) return 9;
  while (rank == 0 && access("continue", F_OK) != 0) usleep(20000);
  if (rank < 2) tdm_release_lock(1);
  if (rank == 1) tdm_release_lock(2), puts("ACQUIRED"), fflush(stdout);
  long count = 0;
  for (; access("end", F_OK) != 0; ++count) {
    tdm_acquire_lock(0);
    usleep(2000);
    ++*counter;
    tdm_release_lock(0);
  }
  tdm_contribute_value(0, TDM_SUM, (double)count);
  tdm_wait_barrier();
  double total;
  tdm_get_reduction(0, TDM_SUM, &total);
  if (total != (double)*counter) return 10;
  return tdm_finalize_worker();
}
