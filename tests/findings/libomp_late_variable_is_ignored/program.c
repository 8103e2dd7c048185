/* Enlarges the stacks of the OpenMP threads before its first region, in which thread 1 needs 32 MB.
   With an argument, it does so before tdm_init_worker. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

int omp_get_thread_num(void);

__attribute__((noinline)) static double fill_work_array(int count) {
  volatile double values[count];
  for (int index = count - 1; index >= 0; --index) values[index] = index;
  return values[count / 2];
}

/* Clang initializes the runtime at the start of a function that has a region. */
__attribute__((noinline)) static double compute_sum(void) {
  double sum = 0;
#pragma omp parallel reduction(+ : sum)
  if (omp_get_thread_num() == 1) sum += fill_work_array(4000000);
  return sum;
}

int main(int argc, char** argv) {
  (void)argv;
  if (argc > 1) setenv("OMP_STACKSIZE", "256M", 1);
  tdm_init_worker(0);
  if (argc == 1) setenv("OMP_STACKSIZE", "256M", 1);
  printf("sum %.0f\n", compute_sum());
  return tdm_finalize_worker();
}
