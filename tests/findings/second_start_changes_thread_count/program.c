/* Waits for its input before tdm_init_worker. Rank 0 writes the total of all ranks' OpenMP sums to
 * "result". */
#include <math.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  while (access("input", F_OK) != 0) usleep(20000);
  tdm_init_worker(0);
  double total = 0;
  for (int step = 0; step < 50; ++step) {
    double sum = 0;
#pragma omp parallel for reduction(+ : sum)
    for (int cell = 0; cell < 20000; ++cell) sum += sin(cell + step + tdm_get_rank());
    tdm_contribute_value(0, TDM_SUM, sum);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &sum);
    total += sum;
  }
  if (tdm_get_rank() == 0) {
    FILE* file = fopen("result", "w");
    fprintf(file, "%a\n", total);
    fclose(file);
  }
  return tdm_finalize_worker();
}
