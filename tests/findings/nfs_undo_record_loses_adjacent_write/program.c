/* In each step, each rank overwrites its own strip of the file "field", which it has opened only
 * for writing. The strips are disjoint, and their boundaries are no multiples of the page size. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "stop_file.h"

enum { kStepCount = 4, kStripSize = 10000 };

static void write_strip(int step) {
  char path[32], strip[kStripSize];
  snprintf(path, sizeof path, "field-%d", step);
  memset(strip, 'a' + tdm_get_rank(), sizeof strip);
  const int file = open(path, O_WRONLY);
  if (pwrite(file, strip, sizeof strip, (off_t)tdm_get_rank() * kStripSize) != kStripSize) exit(3);
  if (close(file) != 0) exit(3);
}

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0 && (puts("started") < 0 || fflush(stdout) != 0)) return 3;
  wait_for_stop_file();
  for (int step = 0; step < kStepCount; ++step) {
    write_strip(step);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
