/* Rank 0 appends 1 MiB to `frames` in each step, and 200 MiB in step 3. The job repeats the barrier
 * of step N while
 * ../hold/N exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void hold_step(int step) {
  char path[32];
  snprintf(path, sizeof path, "../hold/%d", step);
  for (double is_held = 1; is_held != 0;) {
    is_held = tdm_get_rank() == 0 && access(path, F_OK) == 0;
    if (is_held != 0) {
      printf("holding after step %d\n", step);
      fflush(stdout);
      usleep(100000);
    }
    tdm_contribute_value(0, TDM_MAXIMUM, is_held);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &is_held);
  }
}

int main(void) {
  static const char frame[1 << 20] = {1};
  tdm_init_worker(0);
  for (int step = 1; step <= 6; ++step) {
    if (tdm_get_rank() == 0) {
      FILE* output = fopen("frames", "a");
      for (int count = step == 3 ? 200 : 1; count > 0; --count)
        fwrite(frame, sizeof frame, 1, output);
      if (fclose(output) != 0) return 1;
    }
    hold_step(step);
  }
  return tdm_finalize_worker();
}
