#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static void write_status(const char* text) {
  const int descriptor = creat("status", 0666);
  write(descriptor, text, strlen(text));
  close(descriptor);
}

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) write_status("rank 1 is running");
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  if (tdm_get_rank() == 0) {
    write_status("rank 0");
    close(creat("shortened", 0666));
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) puts("result: finished");
  return tdm_finalize_worker();
}
