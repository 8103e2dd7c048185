/* Rank 1 prints the processor time of a barrier before and after a command that creates and removes
 * 3,000 files. With an argument, another subprocess runs all the time. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>

static long measure_barrier_microseconds(void) {
  enum { kBarrierCount = 100 };
  tdm_wait_barrier();
  const clock_t start_time = clock();
  for (int index = 0; index < kBarrierCount; ++index) tdm_wait_barrier();
  return (clock() - start_time) / kBarrierCount;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(TDM_RESTARTABLE);
  const int is_writer = tdm_get_rank() == 1;
  FILE* const plotter = is_writer && argument_count > 1 ? popen(arguments[1], "w") : NULL;
  const long first_time = measure_barrier_microseconds();
  if (is_writer && system("seq 3000 | split -l 1 -a 4 - local/part- && rm local/part-*") != 0)
    return 1;
  const long second_time = measure_barrier_microseconds();
  if (is_writer) printf("microseconds per barrier: %ld %ld\n", first_time, second_time);
  if (plotter != NULL) pclose(plotter);
  tdm_finalize_worker();
}
