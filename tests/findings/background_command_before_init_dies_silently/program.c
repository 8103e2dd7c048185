#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void start_background_command(void) {
  if (strcmp(getenv("TIDEMARK_RANK"), "1") != 0) return;
  if (system("(until [ -e $CONTINUE_PATH ]; do sleep 0.05; done; touch converted) &")) abort();
}

int main(int argument_count, char** arguments) {
  const int is_early = strcmp(arguments[argument_count - 1], "before_init") == 0;
  if (is_early) start_background_command();
  tdm_init_worker(0);
  if (!is_early) start_background_command();
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    for (int count = 0; count < 50 && access("converted", F_OK) != 0; ++count) usleep(100000);
    printf("result: %s\n", access("converted", F_OK) == 0 ? "present" : "absent");
  }
  return tdm_finalize_worker();
}
