/* In each step the ranks divide ITEM_COUNT items, until the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { MAX_WORKER_COUNT = 64, ITEM_COUNT = 12 };

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  const long rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  long* partial_sums;
  tdm_map_region("partial_sums", MAX_WORKER_COUNT * sizeof(long), (void**)&partial_sums);
  if (rank == 0) puts("starting");
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    partial_sums[rank] += ITEM_COUNT / worker_count;
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  long missing_count = (long)tdm_get_barrier_count() * ITEM_COUNT;
  for (long index = 0; index < worker_count; ++index) missing_count -= partial_sums[index];
  if (rank == 0) printf("%ld items are missing\n", missing_count);
  tdm_finalize_worker();
}
