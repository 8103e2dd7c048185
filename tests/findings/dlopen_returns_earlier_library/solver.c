#include <dlfcn.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static int call_plugin(const char* path) {
  int (*get_value)(void) = NULL;
  *(void**)&get_value = dlsym(dlopen(path, RTLD_NOW), "get_value");
  return get_value();
}

int main(void) {
  tdm_init_worker(0);
  const int first_value = call_plugin("local/plugin-1.so");
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) printf("result: %d %d\n", first_value, call_plugin("local/plugin-2.so"));
  return tdm_finalize_worker();
}
