// Usage: member NAME. In each step, rank 0 appends a line to ensemble.csv. It waits in step N while
// NAME.hold-N exists.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 30 };

int main(int argc, char** argv) {
  char path[200];
  tdm_init_worker(0);
  for (int step = 0; step < kStepCount; ++step) {
    if (tdm_get_rank() == 0) {
      FILE* file = fopen("ensemble.csv", "a");
      if (file == NULL || fprintf(file, "%s,%d\n", argv[1], step) < 0 || fclose(file) != 0)
        return 3;
    }
    snprintf(path, sizeof path, "%s.hold-%d", argv[1], step);
    for (int is_held = 1; is_held;) {
      if (tdm_get_rank() == 0) tdm_contribute_value(0, TDM_SUM, access(path, F_OK) == 0);
      tdm_wait_barrier();
      double hold_count = 0;
      tdm_get_reduction(0, TDM_SUM, &hold_count);
      is_held = hold_count != 0;
      usleep(20000);
    }
  }
  tdm_finalize_worker();
}
