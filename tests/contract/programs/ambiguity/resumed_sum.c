// Usage: solver source|undeclared|resumable|any_worker_count. With `source`, it stores a value and
// passes barriers until it is stopped. The other modes select the flags of tdm_init_worker, and
// add to that value.
#include <unistd.h>

#include "feature.h"

enum { kStepCount = 6, kStoredValue = 1000 };

static unsigned get_flags(const char* mode) {
  if (strcmp(mode, "any_worker_count") == 0) return TDM_RESUMABLE | TDM_ANY_WORKER_COUNT;
  return strcmp(mode, "undeclared") == 0 ? 0 : TDM_RESUMABLE;
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 2);
  tdm_init_worker(get_flags(arguments[1]));
  long* sum;
  tdm_map_region("sum", sizeof *sum, (void**)&sum);
  if (strcmp(arguments[1], "source") == 0) {
    if (tdm_get_rank() == 0) *sum = kStoredValue;
    for (;; usleep(10000)) tdm_wait_barrier();
  }
  for (int step = 1; step <= kStepCount; ++step) {
    tdm_acquire_lock(0);
    ++*sum;
    tdm_release_lock(0);
    reach_step_point("step", step);
    tdm_wait_barrier();
  }
  REQUIRE(*sum == kStoredValue + kStepCount * tdm_get_worker_count());
  printf("rank %d sum %ld\n", tdm_get_rank(), *sum);
  reach_crash_point("finish");
  return tdm_finalize_worker();
}
