/* Rank 0 keeps the file of its argument open, and appends one line to it in each step. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  FILE* log_file = tdm_get_rank() == 0 ? fopen(arguments[1], "a") : NULL;
  int step = 0;
  for (double is_stopping = 0; is_stopping == 0; usleep(50000)) {
    if (tdm_get_rank() == 0 && (fprintf(log_file, "%d\n", ++step) < 0 || fflush(log_file) != 0))
      return 3;
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  tdm_finalize_worker();
}
