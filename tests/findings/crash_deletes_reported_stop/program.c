/* A restartable program that fills 8 MiB per rank. Step N waits until the file "step-N" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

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
  if (tdm_get_rank() == 0) printf("running at barrier %lu\n", tdm_get_barrier_count());
  for (;;) {
    char name[32];
    snprintf(name, sizeof name, "step-%lu", tdm_get_barrier_count() + 1);
    wait_for_flag_file(".", name, 10000);
    tdm_wait_barrier();
  }
}
