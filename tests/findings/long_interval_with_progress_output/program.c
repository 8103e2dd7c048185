#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

enum { kCellCount = 256 * 512, kPartCount = 180 };

/* Computes for 0.1 s of processor time. A replay gets the same readings, and does the same work. */
static void compute_part(void) {
  for (const clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 10;) {
    for (volatile int count = 0; count < 2000000; ++count) {
    }
  }
}

int main(int argument_count, char** arguments) {
  long* grid;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_map_region("grid", 3 * kCellCount * sizeof(long), (void**)&grid);
  /* The short steps let the audit of --replication replay pass. */
  for (int step = 1; step <= 200; ++step) {
    usleep(20000);
    for (int part = 0; rank == 1 && step == 200 && part < kPartCount; ++part) {
      compute_part();
      if (atoi(arguments[1])) printf("part %d\n", part);
    }
    for (long index = 0; index < kCellCount; ++index) grid[rank * kCellCount + index] = step;
    tdm_wait_barrier();
  }
  if (rank == 0) puts("ready");
  while (access("continue", F_OK) != 0) usleep(10000);
  tdm_wait_barrier();
  for (long index = 0; index < 3 * kCellCount; ++index) {
    if (grid[index] != 200) return 3;
  }
  tdm_finalize_worker();
  return 0;
}
