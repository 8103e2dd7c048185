#include <stdatomic.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    atomic_int is_produced = strcmp(arguments[argument_count - 1], "control") == 0;
#pragma omp parallel num_threads(2)
    {
#pragma omp single nowait
      while (!is_produced) continue;
#pragma omp single nowait
      is_produced = 1;
    }
    wait_for_script(0);
  } else if (tdm_get_rank() == 0) {
    wait_for_script(1);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("finished");
  return tdm_finalize_worker();
}
