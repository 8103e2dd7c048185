/* Each rank keeps only its newest restart directory: in each step it writes one, and removes the
 * previous one. Rank 0 has opened the large file "bathymetry", which each snapshot reads first. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 15 };

static void write_restart_directory(int step) {
  char path[64];
  snprintf(path, sizeof path, "restart-%d-%d", tdm_get_rank(), step);
  if (mkdir(path, 0777) != 0) exit(3);
  const int file = open(strcat(path, "/state"), O_WRONLY | O_CREAT, 0666);
  if (write(file, &step, sizeof step) != sizeof step || close(file) != 0) exit(3);
}

static void remove_restart_directory(int step) {
  char path[64];
  snprintf(path, sizeof path, "restart-%d-%d/state", tdm_get_rank(), step);
  if (unlink(path) != 0) exit(3);
  *strchr(path, '/') = '\0';
  if (rmdir(path) != 0) printf("rmdir %s: %s\n", path, strerror(errno));
}

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 0 && close(open("bathymetry", O_RDWR)) != 0) return 3;
  write_restart_directory(0);
  for (int step = 1; step <= kStepCount; ++step) {
    tdm_wait_barrier();
    write_restart_directory(step);
    usleep(500000);
    remove_restart_directory(step - 1);
  }
  tdm_finalize_worker();
}
