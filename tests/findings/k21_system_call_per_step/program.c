/* Runs until the file "continue" exists. If argv[1] is "system", rank 1 runs one subprocess per
 * step of 0.2 s. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(0);
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    if (tdm_get_rank() == 1 && strcmp(argv[1], "system") == 0 && system("mkdir -p output") != 0)
      return 3;
    usleep(200000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("step %lu\n", tdm_get_barrier_count()), fflush(stdout);
  }
  return tdm_finalize_worker();
}
