/* A restartable program that fills 8 MiB per rank, and then passes a barrier every 50 ms. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  enum { kValueCount = 1 << 20 };
  tdm_init_worker(TDM_RESTARTABLE);
  long* values;
  tdm_map_region("values", sizeof *values * kValueCount * tdm_get_worker_count(), (void**)&values);
  if (tdm_get_barrier_count() == 0) {
    for (long index = 0; index < kValueCount; ++index)
      values[tdm_get_rank() * kValueCount + index] = random();
    tdm_wait_barrier();
  }
  for (;;) {
    if (tdm_get_rank() == 2) printf("running at barrier %lu\n", tdm_get_barrier_count());
    usleep(50000);
    tdm_wait_barrier();
  }
}
