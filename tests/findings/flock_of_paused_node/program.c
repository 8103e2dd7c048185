#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static int rank;

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_wait_barrier();
  if (rank == 1) flock(open("output", O_RDWR | O_CREAT, 0666), LOCK_EX);
  tdm_wait_barrier();
  if (rank == 1) wait_for_script(1);
  tdm_wait_barrier();
  if (rank == 0) puts("result: finished");
  tdm_finalize_worker();
  return 0;
}
