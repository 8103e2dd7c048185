#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  const int descriptor = open("database", O_RDWR | O_CREAT, 0666);
  if (tdm_get_rank() == 1) flock(descriptor, LOCK_EX);
  tdm_wait_barrier();
  flock(descriptor, LOCK_EX);
  tdm_acquire_lock(0);
  if (tdm_get_rank() == 1) wait_for_script(1);
  tdm_release_lock(0);
  flock(descriptor, LOCK_UN);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("result: finished");
  return tdm_finalize_worker();
}
