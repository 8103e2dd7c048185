/* Each rank counts its commits in shard 0, until the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kCountersPerPage = 512 };

int main(void) {
  long* counters;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  /* Each rank is the home of 1 MiB. */
  tdm_map_region("counters", (size_t)tdm_get_worker_count() << 20, (void**)&counters);
  tdm_wait_barrier();
  for (long count = 1; access("stop", F_OK) != 0; ++count) {
    tdm_acquire_lock(rank);
    if (++counters[kCountersPerPage * rank] != count) return 3;
    tdm_release_lock(rank);
    dprintf(STDOUT_FILENO, "rank %d committed %ld\n", rank, count);
    usleep(5000);
  }
  return tdm_finalize_worker();
}
