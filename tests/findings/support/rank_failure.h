/* For the programs of rank_failure.sh. */
#pragma once

#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

/* run.sh kills rank 1's node between the two barriers, and then creates the file "killed". */
static inline void wait_for_node_failure(void) {
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts("READY");
    fflush(stdout);
    while (access("killed", F_OK) != 0) usleep(20000);
  }
  tdm_wait_barrier();
}

static inline int is_rank_one(void) { return atoi(getenv("TIDEMARK_RANK")) == 1; }
