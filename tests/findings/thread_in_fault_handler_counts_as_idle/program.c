/* In each step a second thread updates the rank's strip, while the initial thread increments a
 * counter under a lock. With the argument "serial", it waits for the second thread first. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kStripLength = 1 << 19, kStepCount = 200, kPrivateBytes = 40 << 20, kLockId = 100 };

char* private_memory;

static void* update_strip(void* argument) {
  long* strip = argument;
  for (long index = 0; index < kStripLength; ++index) strip[index] += index;
  return NULL;
}

int main(int argc, char** argv) {
  const int is_serial = argc > 1 && strcmp(argv[1], "serial") == 0;
  long *grid, *counter;
  private_memory = memset(malloc(kPrivateBytes), 1, kPrivateBytes);
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), rank_count = tdm_get_worker_count();
  tdm_map_region("grid", rank_count * kStripLength * sizeof *grid, (void**)&grid);
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  for (int step = 0; step < kStepCount; ++step) {
    pthread_t thread;
    pthread_create(&thread, NULL, update_strip, grid + rank * kStripLength);
    if (is_serial) pthread_join(thread, NULL);
    tdm_acquire_lock(kLockId);
    ++*counter;
    tdm_release_lock(kLockId);
    if (!is_serial) pthread_join(thread, NULL);
    tdm_wait_barrier();
    if (rank == 0) fprintf(stderr, "step %d\n", step);
  }
  const int is_correct = *counter == kStepCount * rank_count && grid[7] == 7 * kStepCount;
  tdm_finalize_worker();
  if (rank == 0) puts(is_correct ? "finished" : "MISMATCH");
  return 0;
}
