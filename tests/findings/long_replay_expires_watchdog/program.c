/* A watchdog ends a rank if one step takes over 8 s. Each step takes 0.1 s of processor time. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

enum { kTimeoutSeconds = 8, kStepCount = 130, kFailureStep = 120 };

static void compute(long iteration_count) {
  for (volatile long index = 0; index < iteration_count; ++index) {
  }
}

static long measure_iterations_per_step(void) {
  enum { kSampleCount = 100000000 };
  const clock_t start_time = clock();
  compute(kSampleCount);
  return (long)(0.1 * kSampleCount * CLOCKS_PER_SEC / (double)(clock() - start_time));
}

int main(void) {
  const long iteration_count = measure_iterations_per_step();
  tdm_init_worker(0);
  for (int step = 0; step < kStepCount; ++step) {
    alarm(kTimeoutSeconds);
    if (tdm_get_rank() == 1) compute(iteration_count);
    if (tdm_get_rank() == 0 && step == kFailureStep) {
      puts("READY");
      fflush(stdout);
    }
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  return 0;
}
