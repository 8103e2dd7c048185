/* It never uses its TMPDIR. Only rank 0 tests a path. */
#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  wait_for_stop_file();
  return tdm_finalize_worker();
}
