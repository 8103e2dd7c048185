/* GCC begins each of these loops with its region, and then calls GOMP_barrier before it takes the
 * first chunk. With -DCONTROL the loops have no clause that needs that barrier. */
#include <stdio.h>
#include <tidemark/tidemark.h>

enum { kCellCount = 1000 };

int main(void) {
  tdm_init_worker(0);
  int lastprivate_count = 0, linear_count = 0;
  int last_cell = 0, offset = 0;
#ifdef CONTROL
#pragma omp parallel for schedule(dynamic) lastprivate(last_cell)
#else
#pragma omp parallel for schedule(dynamic) firstprivate(last_cell) lastprivate(last_cell)
#endif
  for (int cell = 0; cell < kCellCount; ++cell) {
    last_cell = cell;
#pragma omp atomic
    ++lastprivate_count;
  }

#ifdef CONTROL
#pragma omp parallel for schedule(runtime) private(offset)
#else
#pragma omp parallel for schedule(runtime) linear(offset)
#endif
  for (int cell = 0; cell < kCellCount; ++cell) {
    offset = cell + 1;
#pragma omp atomic
    ++linear_count;
  }
  tdm_wait_barrier();
  printf("RESULT %d %d\n", lastprivate_count, linear_count);
  tdm_finalize_worker();
  return 0;
}
