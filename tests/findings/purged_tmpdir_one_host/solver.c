#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>
int main(void) {
  long *volumes, total = 0;
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_map_region("volumes", 4096, (void**)&volumes);
  while (tdm_get_barrier_count() < 100) {
    volumes[tdm_get_rank()] += 1;
    if (tdm_get_rank() == 0 && tdm_get_barrier_count() == 5) puts("started");
    usleep(100000);
    tdm_wait_barrier();
  }
  for (int rank = 0; rank < (int)tdm_get_worker_count(); ++rank) total += volumes[rank];
  if (tdm_get_rank() == 0) printf("total %ld\n", total);
  return tdm_finalize_worker();
}
