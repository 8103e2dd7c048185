/* Rank 0 appends each step to `gauges.csv`. It waits after step 3 until the file `continue` exists.
 */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 1; step <= 6; ++step) {
    if (tdm_get_rank() == 0) {
      FILE* output = fopen("gauges.csv", "a");
      fprintf(output, "%d\n", step);
      fclose(output);
    }
    for (double is_waiting = 1; is_waiting != 0; usleep(50000)) {
      is_waiting = step == 3 && access("continue", F_OK) != 0;
      tdm_contribute_value(0, TDM_MAXIMUM, is_waiting);
      tdm_wait_barrier();
      tdm_get_reduction(0, TDM_MAXIMUM, &is_waiting);
    }
  }
  return tdm_finalize_worker();
}
