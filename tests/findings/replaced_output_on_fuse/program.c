#include <fcntl.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  const int descriptor = tdm_get_rank() == 1 ? open("shared/output", O_WRONLY) : -1;
  write(descriptor, "first,", 6);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    write(descriptor, "second", 6);
    close(descriptor);
    puts("result: finished");
  }
  return tdm_finalize_worker();
}
