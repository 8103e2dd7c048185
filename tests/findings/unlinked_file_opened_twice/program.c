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

static void share_between_ranks(void) {
  int descriptor = open("scratch", O_RDWR | O_CREAT, 0666);
  tdm_wait_barrier();
  if (rank == 1) unlink("scratch");
  tdm_wait_barrier();
  long value = rank + 1;
  pwrite(descriptor, &value, sizeof value, rank * sizeof value);
  tdm_wait_barrier();
  if (rank == 1) wait_for_script(1);
  tdm_wait_barrier();
  long values[3] = {0};
  pread(descriptor, values, sizeof values, 0);
  if (rank == 1) printf("result: %ld %ld %ld\n", values[0], values[1], values[2]);
}

static void open_writer_and_reader(void) {
  int writer = -1, reader = -1;
  if (rank == 1) {
    writer = open("spool", O_WRONLY | O_CREAT, 0666);
    reader = open("spool", O_RDONLY);
    unlink("spool");
  }
  /* Rank 1 is unprotected until its next checkpoint, which it takes during these steps. */
  for (int step = 0; step < 300; ++step) {
    usleep(20000);
    tdm_wait_barrier();
  }
  if (rank == 1) {
    wait_for_script(1);
    char text[16] = {0};
    write(writer, "record", 6);
    read(reader, text, sizeof text - 1);
    printf("result: [%s]\n", text);
  }
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_wait_barrier();
  if (strcmp(arguments[1], "several_ranks") == 0) {
    share_between_ranks();
  } else {
    open_writer_and_reader();
  }
  tdm_finalize_worker();
  return 0;
}
