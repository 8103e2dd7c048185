// Prints lines on both streams, and leaves one of standard output incomplete across each step.
#include "feature.h"

enum { kLineCount = 200 };

int run_step(int step) {
  const int rank = tdm_get_rank();
  for (int index = 0; index < kLineCount; ++index) {
    printf("rank %d step %d line %d %0500d\n", rank, step, index, 0);
    fflush(stdout);
  }
  fprintf(stderr, "rank %d is in step %d\n", rank, step);
  printf("rank %d continues with ", rank);
  fflush(stdout);
  return 0;
}

void finish_rank(void) { puts("its end"); }
