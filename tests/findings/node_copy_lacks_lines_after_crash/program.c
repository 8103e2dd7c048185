// Each rank prints one line per step. The job holds after step 5 until the file `continue` exists.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 1; step <= 10; ++step) {
    printf("rank %d step %d\n", tdm_get_rank(), step);
    for (double is_held = 1; is_held != 0; usleep(20000)) {
      tdm_contribute_value(0, TDM_MAXIMUM, step == 5 && access("continue", F_OK) != 0);
      tdm_wait_barrier();
      tdm_get_reduction(0, TDM_MAXIMUM, &is_held);
    }
  }
  return tdm_finalize_worker();
}
