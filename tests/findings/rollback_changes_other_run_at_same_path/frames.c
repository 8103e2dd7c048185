// Usage: frames STEP_COUNT. In each step, rank 0 writes a frame, and replaces the restart file. It
// waits in step N while
// ../hold-N exists.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void write_number(const char* path, int number) {
  FILE* file = fopen(path, "w");
  if (file == NULL || fprintf(file, "%d\n", number) < 0 || fclose(file) != 0) exit(3);
}

int main(int argc, char** argv) {
  char path[100];
  tdm_init_worker(0);
  for (int step = 0; step < atoi(argv[1]); ++step) {
    if (tdm_get_rank() == 0) {
      write_number("restart.new", step);
      if (rename("restart.new", "restart") != 0) return 3;
      snprintf(path, sizeof path, "frame-%d", step);
      write_number(path, step);
    }
    snprintf(path, sizeof path, "../hold-%d", step);
    for (double hold_count = 1; hold_count != 0; usleep(20000)) {
      if (tdm_get_rank() == 0) tdm_contribute_value(0, TDM_SUM, access(path, F_OK) == 0);
      tdm_wait_barrier();
      tdm_get_reduction(0, TDM_SUM, &hold_count);
    }
  }
  tdm_finalize_worker();
}
