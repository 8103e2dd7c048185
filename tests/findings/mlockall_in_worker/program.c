#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

enum { kPageCount = 16384, kWordsPerPage = 512 };

int main(int argument_count, char** arguments) {
  /* MCL_ONFAULT keeps the test small: it populates no reservation. */
  if (strcmp(arguments[1], "control") != 0)
    CHECK(mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0);
  tdm_init_worker(0);
  long* cells;
  tdm_map_region("cells", (size_t)kPageCount * 4096, (void**)&cells);
  long sum = 0;
  for (int step = 0; step < 6; ++step) {
    for (long page = tdm_get_rank(); page < kPageCount; page += tdm_get_worker_count())
      ++cells[page * kWordsPerPage];
    tdm_wait_barrier();
    sum = 0;
    for (long page = 0; page < kPageCount; ++page) sum += cells[page * kWordsPerPage];
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("RESULT sum %ld\n", sum);
  tdm_finalize_worker();
}
