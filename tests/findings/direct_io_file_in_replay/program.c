#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static int rank;

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_wait_barrier();
  char* block = aligned_alloc(4096, 4096);
  memset(block, 'a', 4096);
  const int descriptor =
      open(rank == 1 ? "output" : "/dev/null", O_RDWR | O_CREAT | (rank == 1 ? O_DIRECT : 0), 0666);
  if (descriptor < 0) return 1;
  for (int step = 0; step < 4; ++step) {
    write(descriptor, block, 4096);
    tdm_wait_barrier();
  }
  if (rank == 1) {
    wait_for_script(1);
    printf("result: %ld\n", lseek(descriptor, 0, SEEK_END));
  }
  tdm_finalize_worker();
  return 0;
}
