#include <stdatomic.h>
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  puts("started");
  fflush(stdout);
  atomic_int is_produced = 0;
#pragma omp parallel for schedule(dynamic) num_threads(2)
  for (int index = 0; index < 4; ++index) {
    if (index == 2) is_produced = 1;
    while (index == 0 && !is_produced) continue;
  }
  return tdm_finalize_worker();
}
