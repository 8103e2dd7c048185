// Rank 0 reads 2 MiB of its standard input in step 2, and the remainder in step 5.
#include "feature.h"

int run_step(int step) {
  if ((step != 2 && step != 5) || tdm_get_rank() != 0) return 0;
  unsigned hash = 1;
  for (int count = 0; step == 5 || count < 2 << 20; ++count) {
    const int byte = getchar();
    if (byte == EOF) break;
    hash = hash * 31 + (unsigned)byte;
  }
  return (int)(hash >> 1);
}
