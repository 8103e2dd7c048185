/* Rank 1 increments the digit in the file "counter", and holds the file's flock meanwhile. */
#include <fcntl.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int descriptor = open("counter", O_RDWR);
    char digit = 0;
    if (flock(descriptor, LOCK_EX) != 0 || pread(descriptor, &digit, 1, 0) != 1) return 3;
    wait_for_script(1);
    ++digit;
    if (pwrite(descriptor, &digit, 1, 0) != 1 || close(descriptor) != 0) return 3;
  }
  return tdm_finalize_worker();
}
