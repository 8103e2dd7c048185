/* Rank 1 advances the tide, and rank 0 measures its rise in a function with a `restrict` parameter,
 * as solvers have for vectorization. */
#include <stdio.h>
#include <tidemark/tidemark.h>

#ifdef CONTROL
#define restrict
#endif

/* The attribute stands for a definition in another file. */
__attribute__((noinline)) double measure_rise(const double* restrict level) {
  const double previous_level = level[1];
  tdm_wait_barrier();
  tdm_wait_barrier();
  return level[1] - previous_level;
}

int main(void) {
  tdm_init_worker(0);
  double* level;
  tdm_map_region("level", 2 * sizeof(double), (void**)&level);
  if (tdm_get_rank() == 0) {
    printf("RESULT %g\n", measure_rise(level));
  } else {
    tdm_wait_barrier();
    level[1] += 1;
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
