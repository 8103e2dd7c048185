/* Usage: rolling_outputs SHOULD_REMOVE
 * In each step, each rank closes its file of the previous step, removes the one before that if
 * SHOULD_REMOVE is 1, and creates the next. It locks each file with flock while it is open. No two
 * ranks use the same file. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static const char* format_path(int step) {
  static char path[64];
  snprintf(path, sizeof path, "out/state_%d_%d", tdm_get_rank(), step);
  return path;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  int descriptor = -1;
  for (int step = 1; step <= 100; ++step) {
    if (step > 1) close(descriptor);
    if (step > 2 && atoi(argv[1]) == 1) unlink(format_path(step - 2));
    tdm_wait_barrier();
    descriptor = open(format_path(step), O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (descriptor < 0 || flock(descriptor, LOCK_EX | LOCK_NB) != 0)
      return perror("open or flock"), 8;
    dprintf(descriptor, "%d\n", step);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("STEP %d\n", step), fflush(stdout);
    usleep(50000);
  }
  close(descriptor);
  tdm_finalize_worker();
}
