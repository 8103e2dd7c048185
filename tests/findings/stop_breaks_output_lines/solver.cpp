// Each rank prints 100 lines in each step to a buffered std::cout. The job waits after step 4 until
// ../continue exists.
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <iostream>

int main() {
  std::ios::sync_with_stdio(false);
  tdm_init_worker(0);
  for (int step = 1; step <= 6; ++step) {
    for (int gauge = 0; gauge < 100; ++gauge)
      std::cout << "gauge " << tdm_get_rank() << '.' << step << '.' << gauge << " depth "
                << 1234.56 * step + gauge << '\n';
    for (double is_held = 1; is_held != 0; usleep(20000)) {
      tdm_contribute_value(0, TDM_MAXIMUM, step == 4 && access("../continue", F_OK) != 0);
      tdm_wait_barrier();
      tdm_get_reduction(0, TDM_MAXIMUM, &is_held);
    }
  }
  return tdm_finalize_worker();
}
