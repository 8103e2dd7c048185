#include <fcntl.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(void) {
  if (system("cp ../input local/input") != 0) abort();
  tdm_init_worker(0);
  const int descriptor = open("local/input", O_RDONLY);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    char byte = 0;
    if (read(descriptor, &byte, 1) != 1) abort();
    printf("result: %c\n", byte);
  }
  return tdm_finalize_worker();
}
