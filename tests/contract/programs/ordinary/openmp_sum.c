// Each step's result depends on the order of a dynamic loop and of its reduction.
#include <math.h>

#include "feature.h"

int run_step(int step) {
  double sum = 0;
#pragma omp parallel for num_threads(2) schedule(dynamic, 10) reduction(+ : sum)
  for (int index = 0; index < 1000; ++index) sum += sin(index + step + tdm_get_rank());
  int low_bits = 0;
  memcpy(&low_bits, &sum, sizeof low_bits);
  return low_bits & 0xffff;
}
