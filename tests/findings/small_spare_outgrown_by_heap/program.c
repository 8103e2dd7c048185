/* Each rank fills 4 MiB of the heap in the first step. Once the file "grow" exists, it adds as much
 * in each of 19 steps, and then verifies all of it. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { ALLOCATION_COUNT = 20, ALLOCATION_SIZE = (4 << 20) - 64 };

int main(void) {
  tdm_init_worker(0);
  tdm_map_heap((size_t)1 << 30);
  char* allocations[ALLOCATION_COUNT];
  double can_grow = 0;
  for (int index = 0; index < ALLOCATION_COUNT; ++index) {
    if (tdm_allocate_memory(ALLOCATION_SIZE, (void**)&allocations[index]) != TDM_OK) return 3;
    memset(allocations[index], index + 1, ALLOCATION_SIZE);
    do {
      usleep(20000);
      tdm_contribute_value(0, TDM_MAXIMUM, access("grow", F_OK) == 0);
      tdm_wait_barrier();
      tdm_get_reduction(0, TDM_MAXIMUM, &can_grow);
    } while (can_grow <= 0);
  }
  for (int index = 0; index < ALLOCATION_COUNT; ++index) {
    for (size_t offset = 0; offset < ALLOCATION_SIZE; ++offset)
      if (allocations[index][offset] != index + 1) return 4;
  }
  tdm_finalize_worker();
}
