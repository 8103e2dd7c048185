#include <dlfcn.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  (void)arguments;
  if (argument_count > 1) dlopen("./large.so", RTLD_NOW);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    if (dlopen("./large.so", RTLD_NOW) == NULL) return 1;
    wait_for_script(1);
    puts("restored");
    fflush(stdout);
    sleep(2);
  }
  return tdm_finalize_worker();
}
