/* AC_C_RESTRICT of Autoconf 2.70 and later writes this definition to config.h. */
#ifndef CONTROL
#define restrict __restrict__
#endif

#include <tidemark/tidemark.h>

static int read_value(const int* restrict value) { return *value; }

int main(void) {
  const int status = tdm_init_worker(0);
  tdm_finalize_worker();
  return read_value(&status);
}
