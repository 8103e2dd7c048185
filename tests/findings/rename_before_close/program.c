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
  const int is_rename = strcmp(arguments[1], "rename") == 0;
  if (rank == 0 && !is_rename) {
    FILE* file = fopen("request", "w");
    fputs("data", file);
    fclose(file);
  }
  tdm_wait_barrier();
  if (rank == 1) {
    int descriptor;
    if (is_rename) {
      descriptor = open("state.tmp", O_WRONLY | O_CREAT | O_TRUNC, 0666);
      write(descriptor, "data", 4);
      fsync(descriptor);
      rename("state.tmp", "state");
    } else {
      char text[4];
      descriptor = open("request", O_RDONLY);
      unlink("request");
      read(descriptor, text, sizeof text);
    }
    close(descriptor);
  }
  wait_for_script(rank == 0);
  tdm_wait_barrier();
  if (rank == 0) puts("result: finished");
  tdm_finalize_worker();
  return 0;
}
