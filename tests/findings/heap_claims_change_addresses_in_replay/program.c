// Usage: program IS_INTERLEAVED
// Rank 1 claims three parts of the overflow area in one interval, and prints its addresses. If
// IS_INTERLEAVED is 1, rank 0 claims a part before the third one, and otherwise after it.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { ARENA_SIZE = 1 << 20, ALLOCATION_SIZE = 1000 << 10 };

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(20000);
}

static void* allocate_block(void* address) {
  tdm_allocate_memory(ALLOCATION_SIZE, address);
  return NULL;
}

static void allocate_blocks(int block_count) {
  for (int index = 0; index < block_count; ++index) {
    void* address;
    if (getenv("ALLOCATES_ON_THREAD") == NULL) {
      allocate_block(&address);
    } else {
      pthread_t thread;
      pthread_create(&thread, NULL, allocate_block, &address);
      pthread_join(thread, NULL);
    }
    printf("rank %d allocated %p\n", tdm_get_rank(), address);
    fflush(stdout);
  }
}

int main(int argument_count, char** arguments) {
  const int is_interleaved = atoi(arguments[1]);
  tdm_init_worker(0);
  tdm_map_heap(ARENA_SIZE);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    wait_for_file("start_rank_0");
    allocate_blocks(2);
  } else if (tdm_get_rank() == 1) {
    allocate_blocks(4 - is_interleaved);
    wait_for_file("continue_rank_1");
    allocate_blocks(is_interleaved);
    wait_for_file("killed");
  }
  tdm_finalize_worker();
}
