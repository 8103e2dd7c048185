/* Rank 1 prints 100 OpenMP sums in one interval, and waits for the file "continue". */
#include <math.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#ifndef REAL
#define REAL double
#endif

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  for (int step = 0; step < 100 && tdm_get_rank() == 1; ++step) {
    REAL sum = 0;
#pragma omp parallel for schedule(static)
    for (int row = 0; row < 40; ++row) {
      REAL row_sum = 0;
      for (int column = 0; column < 500; ++column)
        row_sum += sin(row * 500 + column + step) / (REAL)3;
#pragma omp atomic
      sum += row_sum;
    }
    printf("%La\n", (long double)sum);
  }
  if (tdm_get_rank() == 1) puts("waiting");
  fflush(stdout);
  while (access("continue", F_OK) != 0) usleep(20000);
  return tdm_finalize_worker();
}
