#include <dlfcn.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const char* table = dlsym(dlopen("../table.so", RTLD_NOW), "table");
    if (table == NULL) abort();
    wait_for_script(1);
    printf("result: %d\n", table[0]);
  }
  return tdm_finalize_worker();
}
