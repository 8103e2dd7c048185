#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(void) {
  puts("banner");
  fflush(stdout);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    fclose(fopen("ready", "w"));
    wait_for_script(0);
  }
  puts("finished");
  return tdm_finalize_worker();
}
