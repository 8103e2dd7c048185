// In step 3, rank 1 makes more queries than one interval logs, and writes the last result to a
// file. Its replay must write the same bytes. The variant is `clock` or `usage`.
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#include "feature.h"

enum { kQueryCount = 400000 };

int run_step(int step) {
  if (step != 3 || tdm_get_rank() != 1) return 0;
  struct timespec time = {0};
  struct rusage usage = {0};
  for (int count = 0; count < kQueryCount; ++count) {
    const struct timespec previous_time = time;
    if (is_variant("usage")) getrusage(RUSAGE_SELF, &usage);
    if (is_variant("clock")) clock_gettime(CLOCK_MONOTONIC, &time);
    REQUIRE(time.tv_sec > previous_time.tv_sec || time.tv_nsec >= previous_time.tv_nsec);
  }
  FILE* file = fopen("reading", "w");
  REQUIRE(file != NULL);
  fprintf(file, "%ld %ld\n", time.tv_nsec, (long)usage.ru_utime.tv_usec);
  REQUIRE(fclose(file) == 0 && unlink("reading") == 0);
  return 0;
}
