// In each step, each rank writes and removes a file in $TMPDIR, and skips the step if it cannot
// create that file. The program ends once the file "finish" exists.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  char path[4096];
  tdm_init_worker(0);
  snprintf(path, sizeof path, "%s/scratch", getenv("TMPDIR"));
  for (double finish_count = 0; finish_count == 0;) {
    const int is_last_step = access("finish", F_OK) == 0;
    FILE* file = fopen(path, "w");
    if (file != NULL && (fclose(file) != 0 || remove(path) != 0)) return 3;
    if (tdm_get_rank() == 0) puts(file != NULL ? "step" : "skipped"), fflush(stdout);
    tdm_contribute_value(0, TDM_SUM, is_last_step);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &finish_count);
    usleep(50000);
  }
  tdm_finalize_worker();
}
