#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

int main(int argument_count, char** arguments) {
  const int uses_mapping = strcmp(arguments[1], "control") != 0;
  const int descriptor = open("level.bin", O_RDWR | O_CREAT, 0600);
  CHECK(descriptor >= 0 && ftruncate(descriptor, 4096) == 0);
  /* The first checkpoint has this mapping. Any later checkpoint has the same effect. */
  const volatile long* level = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
  CHECK(level != MAP_FAILED);
  tdm_init_worker(0);
  long* sum;
  tdm_map_region("sum", sizeof *sum, (void**)&sum);
  wait_for_node_failure();
  for (long step = 1; step <= 10; ++step) {
    if (tdm_get_rank() == 0) CHECK(pwrite(descriptor, &step, sizeof step, 0) == sizeof step);
    tdm_wait_barrier();
    if (is_rank_one()) {
      long value = *level;
      if (!uses_mapping) CHECK(pread(descriptor, &value, sizeof value, 0) == sizeof value);
      *sum += value;
    }
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("RESULT sum %ld\n", *sum);
  tdm_finalize_worker();
}
