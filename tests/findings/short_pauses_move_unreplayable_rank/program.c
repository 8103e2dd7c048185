#include <math.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  double *sums, has_stopped = 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int uses_threads = strcmp(arguments[1], "openmp_sum") == 0;
  FILE* log_file = strcmp(arguments[1], "local_file") == 0 && rank == 1 ? fopen("log", "w") : NULL;
  tdm_map_region("sums", 3 * sizeof(double), (void**)&sums);
  for (long step = 0; has_stopped == 0; ++step) {
    double sum = 0;
#pragma omp parallel for schedule(dynamic, 100) reduction(+ : sum) num_threads(2) if (uses_threads)
    for (int index = 0; index < 300000; ++index) sum += sin(index + step);
    sums[rank] = sum;
    if (log_file != NULL) fprintf(log_file, "%ld\n", step), fflush(log_file);
    tdm_contribute_value(0, TDM_MAXIMUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &has_stopped);
  }
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
