#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { BLOCK_SIZE = 1 << 20, STEP_COUNT = 150 };

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const int owner = (rank + atoi(arguments[1])) % worker_count;
  char** blocks;
  tdm_map_region("blocks", 2 * worker_count * sizeof(char*), (void**)&blocks);
  tdm_map_heap((size_t)atoi(arguments[2]) << 20);
  for (int step = 0; step < STEP_COUNT; ++step) {
    char** current = &blocks[step % 2 * worker_count + rank];
    tdm_allocate_memory(BLOCK_SIZE, (void**)current);
    memset(*current, 1 + step % 100, BLOCK_SIZE);
    if (step != 0) tdm_free_memory(blocks[(step - 1) % 2 * worker_count + owner]);
    tdm_wait_barrier();
    if (rank == 0) printf("step %d\n", step);
  }
  tdm_finalize_worker();
}
