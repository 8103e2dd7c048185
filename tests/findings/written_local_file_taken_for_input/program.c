#include <fcntl.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  int value = 100 + tdm_get_rank();
  int descriptor = creat("local/scratch", 0666);
  write(descriptor, &value, sizeof value);
  close(descriptor);
  descriptor = open("local/scratch", O_RDONLY);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  read(descriptor, &value, sizeof value);
  printf("result: %d\n", value);
  return tdm_finalize_worker();
}
