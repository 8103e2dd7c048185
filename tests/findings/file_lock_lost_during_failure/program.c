/* Each rank increments a counter in a file, and holds the file's flock meanwhile. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int descriptor = open("counter.txt", O_RDWR | O_CREAT, 0600);
  tdm_wait_barrier();
  /* Rank 1 is the first to take the flock. */
  if (tdm_get_rank() != 1) usleep(500000);
  flock(descriptor, LOCK_EX);
  char text[16] = "";
  if (pread(descriptor, text, sizeof text - 1, 0) < 0) return 2;
  if (tdm_get_rank() == 1) {
    puts("READY");
    fflush(stdout);
    sleep(2);
  }
  const int size = snprintf(text, sizeof text, "%d\n", atoi(text) + 1);
  if (pwrite(descriptor, text, size, 0) != size) return 2;
  flock(descriptor, LOCK_UN);
  tdm_finalize_worker();
  return 0;
}
