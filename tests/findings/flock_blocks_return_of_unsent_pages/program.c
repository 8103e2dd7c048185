/* Each rank rewrites its own pages in each step. In the last step it holds a flock while it takes
 * a number from a shared counter and appends it to one file. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kPartSize = 2 << 20, kStepCount = 40 };

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  char* grid = NULL;
  long* counter = NULL;
  tdm_map_region("grid", (size_t)kPartSize * tdm_get_worker_count(), (void**)&grid);
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  const int descriptor = open("records.txt", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (int step = 1; step <= kStepCount; ++step) {
    memset(grid + rank * kPartSize, step, kPartSize);
    usleep(20000);
    tdm_wait_barrier();
  }
  /* Rank 1 is the first to take the flock. */
  if (rank != 1) usleep(500000);
  flock(descriptor, LOCK_EX);
  tdm_acquire_lock(0);
  const long number = ++*counter;
  tdm_release_lock(0);
  if (rank == 1) {
    puts("READY");
    fflush(stdout);
    sleep(2);
  }
  dprintf(descriptor, "%ld\n", number);
  flock(descriptor, LOCK_UN);
  tdm_finalize_worker();
  return 0;
}
