/* Three threads print in turn, in three regions. The script's fault follows the second region. With
   "thread", thread 2 prints the marker, and otherwise the initial thread after that region. With
   "changed", a line of thread 1 has the time-stamp counter, which no replay repeats. */
#include <string.h>
#include <tidemark/tidemark.h>
#include <x86intrin.h>

#include "scenarios.h"

int omp_get_thread_num(void);

static int line_count;

static void print_lines(int prints_marker, int prints_counter) {
#pragma omp parallel num_threads(3)
#pragma omp critical
  {
    printf("result: %d by thread %d\n", line_count++, omp_get_thread_num());
    if (prints_counter && omp_get_thread_num() == 1) printf("%llu\n", __rdtsc());
    if (prints_marker && omp_get_thread_num() == 2) puts("ready");
    fflush(stdout);
  }
}

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  const int is_initial = strcmp(scenario, "initial") == 0;
  tdm_init_worker(0);
  for (int step = 0; step < 3; ++step) {
    tdm_wait_barrier();
    if (tdm_get_rank() != 1) continue;
    print_lines(step == 1 && !is_initial, strcmp(scenario, "changed") == 0);
    if (step == 1) wait_for_script(is_initial);
  }
  return tdm_finalize_worker();
}
