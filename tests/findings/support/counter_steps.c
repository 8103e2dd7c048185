/* Each rank increments a shared counter under a lock in each step, until the file "continue"
 * exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  long* counter;
  tdm_map_region("counter", 8, (void**)&counter);
  long step_count = 0;
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    usleep(20000);
    tdm_acquire_lock(0);
    *counter += 1;
    tdm_release_lock(0);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
    if (++step_count % 10 == 0 && tdm_get_rank() == 0)
      printf("step %ld\n", step_count), fflush(stdout);
  }
  const int is_wrong = *counter != step_count * tdm_get_worker_count();
  tdm_finalize_worker();
  return is_wrong ? 9 : 0;
}
