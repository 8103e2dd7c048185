#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

/* Stands for a library that takes a file name. */
static void save_table(const char* path) {
  FILE* file = fopen(path, "w");
  CHECK(file != NULL && fputs("0123456789", file) >= 0 && fclose(file) == 0);
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  int descriptor = -1;
  if (is_rank_one()) {
    descriptor = open("table.tmp", O_RDWR | O_CREAT | O_EXCL, 0600);
    CHECK(descriptor >= 0);
    if (strcmp(arguments[1], "control") == 0) {
      CHECK(pwrite(descriptor, "0123456789", 10, 0) == 10);
    } else {
      save_table("table.tmp");
    }
    CHECK(unlink("table.tmp") == 0);
  }
  long sum = 0;
  for (int step = 1; step <= 10; ++step) {
    char digit;
    if (is_rank_one() && read(descriptor, &digit, 1) == 1) sum += digit - '0';
    tdm_wait_barrier();
    if (step == 4) wait_for_node_failure();
  }
  if (is_rank_one()) printf("RESULT sum %ld\n", sum);
  tdm_finalize_worker();
}
