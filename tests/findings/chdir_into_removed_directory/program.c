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
  if (rank == 1) {
    mkdir("step.tmp", 0777);
    chdir("step.tmp");
    fclose(fopen("output", "w"));
    chdir("..");
    if (strcmp(arguments[1], "rename") == 0) {
      rename("step.tmp", "step.1");
    } else {
      unlink("step.tmp/output");
      rmdir("step.tmp");
    }
  }
  tdm_wait_barrier();
  if (rank == 1) wait_for_script(1);
  tdm_wait_barrier();
  if (rank == 0) puts("result: finished");
  tdm_finalize_worker();
  return 0;
}
