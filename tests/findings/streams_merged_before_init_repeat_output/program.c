#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const int is_early = strcmp(arguments[argument_count - 1], "before_init") == 0;
  if (is_early) dup2(STDOUT_FILENO, STDERR_FILENO);
  tdm_init_worker(0);
  if (!is_early) dup2(STDOUT_FILENO, STDERR_FILENO);
  const int prints = tdm_get_rank() == 1;
  for (int step = 0; step < 40; ++step) {
    if (prints) {
      printf("step %d\n", step);
      fflush(stdout);
      fprintf(stderr, "warning %d\n", step);
    }
    tdm_wait_barrier();
    if (step == 20) wait_for_script(prints);
  }
  if (prints) puts("result: finished");
  return tdm_finalize_worker();
}
