/* Rank 1 acquires LOCK_COUNT locks, and then increments a counter before each release. Halfway it
 * waits for the file "killed". Rank 0 meanwhile waits for the last of those locks. */
#include "rank_failure.h"

enum { LOCK_COUNT = 80000 };

int main(void) {
  long* counter;
  tdm_init_worker(0);
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  for (int lock = 0; tdm_get_rank() == 1 && lock < LOCK_COUNT; ++lock) tdm_acquire_lock(lock);
  tdm_wait_barrier();
  for (int lock = 0; tdm_get_rank() == 1 && lock < LOCK_COUNT; ++lock) {
    if (lock == LOCK_COUNT / 2) {
      puts("READY");
      fflush(stdout);
      while (access("killed", F_OK) != 0) usleep(20000);
    }
    ++*counter;
    tdm_release_lock(lock);
  }
  if (tdm_get_rank() == 0) {
    CHECK(tdm_acquire_lock(LOCK_COUNT - 1) == TDM_OK);
    printf("RESULT %ld\n", *counter);
    tdm_release_lock(LOCK_COUNT - 1);
  }
  tdm_finalize_worker();
}
