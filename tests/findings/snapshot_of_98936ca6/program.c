// In each of 200 steps, each rank adds the step to its counter, and rank 0 appends the step to
// steps.txt. With an argument, the program is resumable.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 200 };

int main(int argument_count, char** arguments) {
  (void)arguments;
  long* counters = NULL;
  if (tdm_init_worker(argument_count > 1 ? TDM_RESUMABLE : 0) < 0 ||
      tdm_map_region("counters", 2 * sizeof *counters, (void**)&counters) < 0) {
    return 3;
  }
  for (long step = (long)tdm_get_barrier_count(); step < kStepCount; ++step) {
    counters[tdm_get_rank()] += step;
    FILE* file = tdm_get_rank() == 0 ? fopen("steps.txt", "a") : NULL;
    if (file != NULL && (fprintf(file, "%ld\n", step) < 0 || fclose(file) != 0)) return 3;
    usleep(20000);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("counters %ld %ld\n", counters[0], counters[1]);
  tdm_finalize_worker();
}
