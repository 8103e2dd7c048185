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
  const int is_creator = strcmp(arguments[1], "mkdir") == 0
                             ? mkdir("claim", 0777) == 0
                             : open("claim", O_WRONLY | O_CREAT | O_EXCL, 0666) >= 0;
  wait_for_script(rank == 0);
  tdm_contribute_value(0, TDM_SUM, is_creator);
  tdm_wait_barrier();
  double creator_count;
  tdm_get_reduction(0, TDM_SUM, &creator_count);
  if (rank == 0) printf("result: %.0f\n", creator_count);
  tdm_finalize_worker();
  return 0;
}
