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

static long read_forcing(int uses_mapping) {
  long value;
  const int descriptor = open("forcing.bin", O_RDONLY);
  if (uses_mapping) {
    long* contents = mmap(NULL, sizeof value, PROT_READ, MAP_PRIVATE, descriptor, 0);
    CHECK(contents != MAP_FAILED);
    value = *contents;
    munmap(contents, sizeof value);
  } else {
    CHECK(read(descriptor, &value, sizeof value) == sizeof value);
  }
  close(descriptor);
  return value;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  long sum = 0;
  for (long step = 1; step <= 10; ++step) {
    if (tdm_get_rank() == 0) {
      FILE* file = fopen("forcing.bin", "w");
      CHECK(file != NULL && fwrite(&step, sizeof step, 1, file) == 1 && fclose(file) == 0);
    }
    tdm_wait_barrier();
    if (is_rank_one()) sum += read_forcing(strcmp(arguments[1], "control") != 0);
    tdm_wait_barrier();
    if (step == 6) wait_for_node_failure();
  }
  if (is_rank_one()) printf("RESULT sum %ld\n", sum);
  tdm_finalize_worker();
}
