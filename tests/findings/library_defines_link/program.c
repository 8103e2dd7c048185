#include <tidemark/tidemark.h>

long link(long first, long second);
long unlink(long value);

static int has_expected_results(void) {
  return link(1L << 40, 1) == unlink((1L << 40) + 2) && unlink(0) == -1;
}

int main(void) {
  if (!has_expected_results()) return 3;
  tdm_init_worker(0);
  if (!has_expected_results()) return 4;
  return tdm_finalize_worker();
}
