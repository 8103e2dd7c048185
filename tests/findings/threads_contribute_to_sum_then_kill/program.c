/* Usage: program signed|positive. Four threads of each rank contribute one value each to a sum, as
   A13 allows. The values depend only on the step and the thread. Rank 0 waits at step 40 until the
   file "continue" exists. */
#include <math.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "openmp_functions.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const double offset = strcmp(arguments[1], "signed") == 0 ? 0 : 2;
  tdm_init_worker(0);
  double total = 0;
  for (int step = 0; step < 50; ++step) {
#pragma omp parallel num_threads(4)
    tdm_contribute_value(0, TDM_SUM, offset + sin(4 * step + omp_get_thread_num()));
    tdm_wait_barrier();
    double sum;
    tdm_get_reduction(0, TDM_SUM, &sum);
    total += sum;
    if (tdm_get_rank() == 0 && step == 40) {
      puts("waiting");
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  if (tdm_get_rank() == 0) printf("total %a\n", total);
  return tdm_finalize_worker();
}
