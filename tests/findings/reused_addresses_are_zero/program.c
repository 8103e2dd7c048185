/* In each cycle the ranks map a sparse region, check that it is zero, exchange values through it
 * and free it. The sizes vary, so the regions overlap earlier ones at different offsets. It never
 * ends. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { kStrideSize = 1 << 30, kCellsPerStride = kStrideSize / sizeof(long), kPageCellCount = 512 };

static void expect_value(long actual, long expected, long cycle) {
  if (actual == expected) return;
  printf("WRONG: %ld instead of %ld in cycle %ld\n", actual, expected, cycle);
  exit(9);
}

int main(void) {
  tdm_init_worker(0);
  const long rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  long* first_address = NULL;
  int is_address_reused = 0;
  for (long cycle = 1;; ++cycle) {
    const long stride_count = 40 + cycle % 3 * 8;
    long* cells;
    tdm_map_region("scratch", stride_count * kStrideSize, (void**)&cells);
    if (cycle == 1) first_address = cells;
    is_address_reused |= cycle > 1 && cells == first_address;
    /* All ranks write the first page of a stride, and each has a page of its own. */
    for (long* stride = cells; stride < cells + stride_count * kCellsPerStride;
         stride += 4 * kCellsPerStride) {
      expect_value(stride[rank] | stride[(1 + rank) * kPageCellCount], 0, cycle);
      stride[rank] = stride[(1 + rank) * kPageCellCount] = cycle;
    }
    tdm_wait_barrier();
    const long other_rank = (rank + 1) % worker_count;
    for (long* stride = cells; stride < cells + stride_count * kCellsPerStride;
         stride += 4 * kCellsPerStride) {
      expect_value(stride[other_rank], cycle, cycle);
      expect_value(stride[(1 + other_rank) * kPageCellCount], cycle, cycle);
    }
    tdm_free_region("scratch");
    tdm_wait_barrier();
    if (rank != 0) continue;
    printf("cycle %ld%s\n", cycle, is_address_reused ? " after a reuse" : "");
    fflush(stdout);
  }
}
