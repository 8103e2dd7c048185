/* Each OpenMP thread of rank 1 appends one record to its own file. */
#include <tidemark/tidemark.h>

#include "openmp_functions.h"
#include "scenarios.h"

static void append_record(void) {
  char path[32];
  snprintf(path, sizeof path, "gauge-%d", omp_get_thread_num());
  FILE* file = fopen(path, "a");
  fputs("record\n", file);
  fclose(file);
}

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
#pragma omp parallel
    append_record();
  }
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
