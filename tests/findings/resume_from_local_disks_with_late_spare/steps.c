#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>
int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  if (tdm_get_rank() == 0) fprintf(stderr, "starting at barrier %lu\n", tdm_get_barrier_count());
  long* values;
  tdm_map_region("values", tdm_get_worker_count() * 4096, (void**)&values);
  for (;;) {
    ++values[tdm_get_rank() * 512];
    usleep(50000);
    tdm_wait_barrier();
  }
}
