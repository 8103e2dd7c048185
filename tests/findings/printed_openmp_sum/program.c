/* Rank 1 prints 100 OpenMP sums in one interval, and waits for the file "continue". */
#include <math.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  for (int index = 0; index < 100 && tdm_get_rank() == 1; ++index) {
    double sum = 0;
#pragma omp parallel for schedule(static) reduction(+ : sum)
    for (int cell = 0; cell < 20000; ++cell) sum += sin(cell + index);
    printf("%a\n", sum);
  }
  if (tdm_get_rank() == 1) puts("waiting");
  while (access("continue", F_OK) != 0) usleep(20000);
  return tdm_finalize_worker();
}
