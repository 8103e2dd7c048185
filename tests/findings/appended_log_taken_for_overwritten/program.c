#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  char path[32];
  snprintf(path, sizeof path, "log.%d", (int)tdm_get_rank());
  FILE* log_file = fopen(path, "a");
  fputs("step 0\n", log_file);
  fclose(log_file);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) wait_for_script(1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) puts("result: finished");
  return tdm_finalize_worker();
}
