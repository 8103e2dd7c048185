#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>

enum {
  PAGE_SIZE = 4096,
  PAGE_COUNT = 1024,
  STRIDE_PAGES = 16,
  FIRST_LOCKED_PAGE = 712,
  STEP_COUNT = 4
};

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  volatile char* grid;
  tdm_map_region("grid", PAGE_COUNT * PAGE_SIZE, (void**)&grid);
  if (rank == 0 && atoi(arguments[1]) &&
      mlock2((char*)grid + FIRST_LOCKED_PAGE * PAGE_SIZE,
             (PAGE_COUNT - FIRST_LOCKED_PAGE) * PAGE_SIZE, MLOCK_ONFAULT) != 0) {
    return perror("mlock2"), 77;
  }
  for (int step = 0; step < STEP_COUNT; ++step) {
    for (int page = 0; rank == 0 && page < PAGE_COUNT; page += STRIDE_PAGES)
      grid[page * PAGE_SIZE] += 1;
    tdm_wait_barrier();
  }
  if (rank == 0) {
    puts("reading");
    int sum = 0;
    for (int page = 0; page < PAGE_COUNT; ++page) sum += grid[page * PAGE_SIZE];
    printf("sum %d\n", sum);
  }
  tdm_finalize_worker();
}
