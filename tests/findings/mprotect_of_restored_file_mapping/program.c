#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  const int descriptor = open(getenv("TIDEMARK_RANK"), O_RDWR | O_CREAT, 0600);
  write(descriptor, "old", 4);
  char* mapping = mmap(NULL, 4, PROT_READ, MAP_SHARED, descriptor, 0);
  tdm_init_worker(0);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 0);
  if (tdm_get_rank() == 1) {
    if (mprotect(mapping, 4, PROT_READ | PROT_WRITE) == 0) memcpy(mapping, "new", 4);
    char text[4] = {0};
    pread(descriptor, text, sizeof text, 0);
    printf("result: %s\n", text);
  }
  return tdm_finalize_worker();
}
