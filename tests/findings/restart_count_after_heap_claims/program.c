// Usage: program ALLOCATION_COUNT. Each allocation but the first claims a part of the heap.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { ARENA_SIZE = 1 << 20, ALLOCATION_SIZE = 1000 << 10 };

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_map_heap(ARENA_SIZE);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    fputs("READY\n", stderr);
    void* address;
    for (int index = 0; index < atoi(arguments[1]); ++index)
      tdm_allocate_memory(ALLOCATION_SIZE, &address);
    sleep(5);
    printf("RESULT %d\n", tdm_get_restart_count());
  }
  tdm_finalize_worker();
}
