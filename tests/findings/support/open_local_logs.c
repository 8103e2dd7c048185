/* Each rank keeps a log open in the directory of its argument. Rank 0 replaces a restart file in
 * each step. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  char path[256];
  snprintf(path, sizeof path, "%s/log.%d", arguments[1], tdm_get_rank());
  FILE* log_file = fopen(path, "w");
  if (log_file == NULL || fputs("started\n", log_file) < 0 || fflush(log_file) != 0) return 3;
  int step = 0;
  for (double is_stopping = 0; is_stopping == 0; usleep(50000)) {
    if (tdm_get_rank() == 0) {
      FILE* file = fopen("restart.new", "w");
      if (file == NULL || fprintf(file, "%d\n", ++step) < 0 || fclose(file) != 0) return 3;
      if (rename("restart.new", "restart") != 0) return 3;
    }
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  if (fputs("finished\n", log_file) < 0 || fclose(log_file) != 0) return 3;
  tdm_finalize_worker();
}
