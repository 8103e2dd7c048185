#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <gnu/libc-version.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

int main(int argument_count, char** arguments) {
  if (argument_count > 1 && strcmp(arguments[1], "minor_version") == 0)
    return puts(gnu_get_libc_version() + 2) < 0;
  tdm_init_worker(0);
  unsigned seed = 0;
  if (strcmp(arguments[1], "control") == 0) {
    CHECK(getrandom(&seed, sizeof seed, 0) == sizeof seed);
  } else {
    seed = arc4random();
  }
  if (is_rank_one()) printf("seed %u\n", seed);
  fflush(stdout);
  wait_for_node_failure();
  if (is_rank_one()) puts("RESULT done");
  tdm_finalize_worker();
}
