#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void print_settings(void) {
  for (int index = 0; index < 20; ++index) printf("setting %d\n", index);
  fflush(stdout);
}

int main(int argument_count, char** arguments) {
  const int prints = strcmp(getenv("TIDEMARK_RANK"), "1") == 0;
  const int is_early = strcmp(arguments[argument_count - 1], "before_init") == 0;
  if (prints && is_early) print_settings();
  tdm_init_worker(0);
  if (prints && !is_early) print_settings();
  for (int step = 0; step < 100; ++step) {
    if (prints) printf("step %d\n", step);
    fflush(stdout);
    tdm_wait_barrier();
    if (step == 50) wait_for_script(prints);
  }
  if (prints) puts("result: finished");
  return tdm_finalize_worker();
}
