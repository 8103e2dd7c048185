/* Rank 1's first process holds 5,000 locks until it is killed. The other ranks acquire all locks in
 * turn, twice, and count each lock's TDM_OWNER_DIED results in shared memory under that lock. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kLockCount = 5000 };

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank();
  int* report_counts;
  tdm_map_region("report_counts", kLockCount * sizeof(int), (void**)&report_counts);
  if (tdm_get_barrier_count() == 0) {
    for (int lock = 0; rank == 1 && lock < kLockCount; ++lock) tdm_acquire_lock(lock);
    tdm_wait_barrier();
    if (rank == 1) puts("holding"), fflush(stdout), pause();
  }
  for (int index = 0; rank != 1 && index < 2 * kLockCount; ++index) {
    const int lock = (index + rank * 1250) % kLockCount;
    if (tdm_acquire_lock(lock) == TDM_OWNER_DIED) report_counts[lock] += 1;
    tdm_release_lock(lock);
    usleep(100);
  }
  if (tdm_get_barrier_count() == 1) tdm_wait_barrier();
  int wrong_count = 0;
  for (int lock = 0; rank == 0 && lock < kLockCount; ++lock) {
    if (report_counts[lock] != 1)
      ++wrong_count, printf("lock %d: %d reports\n", lock, report_counts[lock]);
  }
  if (rank == 0) printf("wrong_count %d\n", wrong_count), fflush(stdout);
  return tdm_finalize_worker();
}
