#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  const char* path = getenv("TIDEMARK_RANK");
  const int writer = creat(path, 0600);
  write(writer, "input", 6);
  close(writer);
  const char* mapping = mmap(NULL, 6, PROT_READ, MAP_PRIVATE, open(path, O_RDONLY), 0);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    unlink(path);
    wait_for_script(1);
    printf("result: %s\n", mapping);
  }
  return tdm_finalize_worker() != TDM_OK;
}
