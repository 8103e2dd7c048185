// Rank 0 reads its whole standard input in step 5.
#include "feature.h"

int run_step(int step) {
  if (step != 5 || tdm_get_rank() != 0) return 0;
  unsigned hash = 1;
  for (int byte = getchar(); byte != EOF; byte = getchar()) hash = hash * 31 + (unsigned)byte;
  return (int)(hash >> 1);
}
