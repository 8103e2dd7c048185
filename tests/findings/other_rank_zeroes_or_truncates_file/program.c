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
  int descriptor = open("records", O_RDWR | O_CREAT, 0666);
  for (long value = 1; value <= 4; ++value) {
    if (rank == 1) write(descriptor, &value, sizeof value);
    tdm_wait_barrier();
  }
  if (rank == 0) {
    const long zero = 0;
    if (strcmp(arguments[1], "zero") == 0) {
      pwrite(descriptor, &zero, sizeof zero, 2 * sizeof zero);
    } else {
      ftruncate(descriptor, 2 * sizeof zero);
    }
    fsync(descriptor);
  }
  tdm_wait_barrier();
  if (rank == 1) wait_for_script(1);
  tdm_wait_barrier();
  if (rank == 0) {
    long values[8];
    const long count = pread(descriptor, values, sizeof values, 0) / sizeof(long);
    printf("result:");
    for (long index = 0; index < count; ++index) printf(" %ld", values[index]);
    printf("\n");
  }
  tdm_finalize_worker();
  return 0;
}
