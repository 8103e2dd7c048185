#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

/* Rank 0 appends records to `log`, which it opens for each. Rank 1 rotates that file. */
int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  int count = 0;
  struct stat status;
  for (; tdm_get_rank() < 2 && access("stop", F_OK) != 0; usleep(1000)) {
    if (tdm_get_rank() == 0) {
      const int descriptor = open("log", O_WRONLY | O_CREAT | O_APPEND, 0666);
      dprintf(descriptor, "%d\n", count++);
      close(descriptor);
    } else if (stat("log", &status) == 0 && status.st_size >= 10) {
      char path[64];
      snprintf(path, sizeof path, "rotated/%d", count++);
      rename("log", path);
    }
  }
  if (tdm_get_rank() == 0) printf("records: %d\n", count);
  return tdm_finalize_worker();
}
