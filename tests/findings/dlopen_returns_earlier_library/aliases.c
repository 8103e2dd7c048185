/* Loads libraries before tdm_init_worker, before a checkpoint and after it. After the restart,
 * another path of each file must return the same handle. */
#include <dlfcn.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void* load_library(const char* separator, int index) {
  char path[4096];
  snprintf(path, sizeof path, "%s%slibrary-%d.so", getenv("LIBRARY_DIRECTORY"), separator, index);
  return dlopen(path, RTLD_NOW);
}

int main(void) {
  void* handles[4] = {load_library("/", 0)};
  tdm_init_worker(0);
  handles[1] = load_library("/", 1);
  tdm_wait_barrier();
  handles[2] = load_library("/", 2);
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  handles[3] = load_library("/", 3);
  int match_count = 0;
  for (int index = 0; index < 4; ++index) {
    match_count += handles[index] != NULL && load_library("/./", index) == handles[index];
  }
  if (tdm_get_rank() == 1) printf("result: %d\n", match_count);
  return tdm_finalize_worker();
}
