/* Rank 1 writes and closes "local/result". The job ends once the file of its argument exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    FILE* file = fopen("local/result", "w");
    if (file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
  }
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access(arguments[1], F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  tdm_finalize_worker();
}
