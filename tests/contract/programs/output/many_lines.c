// Prints and flushes numbered lines on both streams, and leaves a line incomplete across each step.
#include "feature.h"

enum { kLineCount = 200 };

void start_rank(void) { fprintf(stderr, "rank %d starts", tdm_get_rank()); }

int run_step(int step) {
  const int rank = tdm_get_rank();
  for (int index = 0; index < kLineCount; ++index) {
    printf("rank %d step %d line %d %0500d\n", rank, step, index, 0);
    fflush(stdout);
  }
  fprintf(stderr, " and continues\nrank %d is in step %d", rank, step);
  return 0;
}

void finish_rank(void) { fputs(" and finishes\n", stderr); }
