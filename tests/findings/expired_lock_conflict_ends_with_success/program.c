/* Usage: program STEP_COUNT
 * Ranks 1 and 2 each increment a counter in a file under its flock. Rank 1 holds that while the
 * file "pause.1" exists. STEP_COUNT steps follow, in which each rank locks a file of its own. The
 * ranks then wait while "pause.2" exists. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void wait_while_exists(const char* path) {
  printf("rank %d waits for %s\n", (int)tdm_get_rank(), path);
  while (access(path, F_OK) == 0) usleep(20000);
}

static void increment_counter(int descriptor) {
  char text[16] = "";
  if (pread(descriptor, text, sizeof text - 1, 0) < 0) exit(2);
  if (tdm_get_rank() == 1) wait_while_exists("pause.1");
  const int size = snprintf(text, sizeof text, "%d\n", atoi(text) + 1);
  if (pwrite(descriptor, text, size, 0) != size) exit(2);
  flock(descriptor, LOCK_UN);
  printf("rank %d has incremented\n", (int)tdm_get_rank());
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int counter = open("counter.txt", O_RDWR | O_CREAT, 0600);
  if (rank == 1) flock(counter, LOCK_EX);
  tdm_wait_barrier();
  if (rank == 2) flock(counter, LOCK_EX);
  if (rank != 0) increment_counter(counter);
  tdm_wait_barrier();
  char path[32];
  snprintf(path, sizeof path, "output.%d", rank);
  for (int step = 0; step < atoi(argv[1]); ++step) {
    const int output = open(path, O_WRONLY | O_CREAT, 0600);
    flock(output, LOCK_EX);
    close(output);
    tdm_wait_barrier();
  }
  wait_while_exists("pause.2");
  tdm_wait_barrier();
  tdm_finalize_worker();
  return 0;
}
