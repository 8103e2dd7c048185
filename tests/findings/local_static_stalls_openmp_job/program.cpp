// A race-free loop whose threads use a function-local static from step 1 on. Its initializer takes
// a mutex. With an argument, the initial thread initializes it before the first region.
#include <tidemark/tidemark.h>

#include <cmath>
#include <mutex>
#include <vector>

static std::mutex registry_mutex;
static int table_count = 0;

static double get_friction(int cell) {
  static const std::vector<double> table = [] {
    const std::lock_guard<std::mutex> lock(registry_mutex);
    ++table_count;
    return std::vector<double>(100, 1.5);
  }();
  return table[cell % 100];
}

int main(int argc, char**) {
  tdm_init_worker(0);
  if (argc > 1) get_friction(0);
  for (int step = 0; step < 20; ++step) {
    double sum = 0;
#pragma omp parallel for reduction(+ : sum)
    for (int cell = 0; cell < 400000; ++cell) {
      sum += std::sin(cell + step);
      if (step >= 1 && cell % 100000 == 90000) sum += get_friction(cell);
    }
    tdm_contribute_value(0, TDM_SUM, sum);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
