/* Each rank reads a number from the file "input". Rank 0 prints their sum once "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  double value = 0, sum = 0;
  FILE* file = fopen("input", "r");
  if (file == NULL || fscanf(file, "%lf", &value) != 1) return 2;
  fclose(file);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_contribute_value(1, TDM_SUM, value);
    tdm_wait_barrier();
  }
  tdm_get_reduction(1, TDM_SUM, &sum);
  if (tdm_get_rank() == 0) printf("sum %g\n", sum);
  tdm_finalize_worker();
}
