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

enum { kFileSize = 65536 };

int main(int argument_count, char** arguments) {
  const int drops_pages = strcmp(arguments[1], "control") != 0;
  const int descriptor = open("terrain.bin", O_RDONLY);
  unsigned char* terrain = mmap(NULL, kFileSize, PROT_READ, MAP_PRIVATE, descriptor, 0);
  CHECK(terrain != MAP_FAILED);
  tdm_init_worker(0);
  long sum = 0;
  for (int step = 1; step <= 10; ++step) {
    for (int index = 0; index < kFileSize; ++index) sum += terrain[index];
    if (drops_pages) CHECK(madvise(terrain, kFileSize, MADV_DONTNEED) == 0);
    tdm_wait_barrier();
    if (step == 4) wait_for_node_failure();
  }
  tdm_contribute_value(0, TDM_SUM, sum);
  tdm_wait_barrier();
  double total;
  tdm_get_reduction(0, TDM_SUM, &total);
  if (tdm_get_rank() == 0) printf("RESULT sum %.0f\n", total);
  tdm_finalize_worker();
}
