/* Each rank appends 3,000 lines to events.log. They are equal among ranks if argv[1] is
 * "identical". argv[2] may be "flock". */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(0);
  const int label = strcmp(argv[1], "identical") == 0 ? 0 : tdm_get_rank();
  const int uses_flock = strcmp(argv[2], "flock") == 0;
  const int descriptor = open("events.log", O_WRONLY | O_CREAT | O_APPEND, 0600);
  tdm_wait_barrier();
  for (int step = 0; step < 150; ++step) {
    char line[64];
    const int size = snprintf(line, sizeof line, "step %03d: cell flooded (%d)\n", step, label);
    for (int index = 0; index < 20; ++index) {
      if (uses_flock) flock(descriptor, LOCK_EX);
      if (write(descriptor, line, size) != size) return 3;
      if (uses_flock) flock(descriptor, LOCK_UN);
    }
    tdm_wait_barrier();
  }
  close(descriptor);
  return tdm_finalize_worker();
}
