#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

static void write_text(int descriptor, const char* text) {
  CHECK(write(descriptor, text, strlen(text)) == (ssize_t)strlen(text));
}

static void print_file(const char* path) {
  char text[256] = "";
  FILE* file = fopen(path, "r");
  CHECK(file != NULL);
  fread(text, 1, sizeof text - 1, file);
  printf("RESULT %s\n", text);
}

int main(int argument_count, char** arguments) {
  int descriptor = -1;
  /* The first checkpoint has this descriptor. Any later checkpoint has the same effect. */
  if (is_rank_one()) {
    descriptor = open("steps.tmp", O_WRONLY | O_CREAT | O_EXCL, 0600);
    write_text(descriptor, "header;");
    if (strcmp(arguments[1], "control") == 0) {
      CHECK(rename("steps.tmp", "steps.txt") == 0);
    } else {
      CHECK(link("steps.tmp", "steps.txt") == 0 && unlink("steps.tmp") == 0);
    }
  }
  tdm_init_worker(0);
  for (int step = 1; step <= 4; ++step) {
    if (is_rank_one()) CHECK(dprintf(descriptor, "%d;", step) == 2);
    tdm_wait_barrier();
    if (step == 2) wait_for_node_failure();
  }
  if (is_rank_one()) CHECK(fsync(descriptor) == 0 && close(descriptor) == 0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) print_file("steps.txt");
  tdm_finalize_worker();
}
