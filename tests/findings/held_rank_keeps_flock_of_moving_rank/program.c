/* Each rank holds a flock across its arrival at a split barrier, unless argv[1] is "control". */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int is_control = argc > 1 && strcmp(argv[1], "control") == 0;
  tdm_init_worker(0);
  long* counts;
  tdm_map_region("counts", tdm_get_worker_count() * sizeof *counts, (void**)&counts);
  const int descriptor = open("steps.txt", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (int step = 0; step < 10000; ++step) {
    if (step == 5 && tdm_get_rank() == 0) fputs("READY\n", stderr);
    usleep(100000);
    flock(descriptor, LOCK_EX);
    if (is_control) flock(descriptor, LOCK_UN);
    tdm_arrive_at_barrier();
    dprintf(descriptor, "%d\n", step);
    flock(descriptor, LOCK_UN);
    ++counts[tdm_get_rank()];
    tdm_complete_barrier();
  }
  return tdm_finalize_worker();
}
